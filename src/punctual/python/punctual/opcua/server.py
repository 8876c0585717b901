"""The OPC UA server: whom it lets in, and its life from the start to a signal."""
import asyncio
import gc
import logging
import signal
import sys
from contextlib import AsyncExitStack, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from asyncua import Server, ua
from asyncua.common.utils import ServiceError
from asyncua.crypto.permission_rules import User, UserRole
from asyncua.server import binary_server_asyncio, subscription_service
from asyncua.server import server as asyncua_server
from asyncua.server.internal_server import InternalServer

from .. import connect, connect_complex
from ..plant import Plant, Role
from .callers import Caller, Folder, say
from .channel import Channel
from .feed import Feed
from .front import Front
from .grants import KEPT_S, Grants, areas_of
from .nodes import NAMESPACE, Nodes
from .session import Session
from .subscription import Subscription
from .writes import Writer

POLICIES = [ua.SecurityPolicyType.Aes256Sha256RsaPss_SignAndEncrypt,
            ua.SecurityPolicyType.Basic256Sha256_SignAndEncrypt,
            ua.SecurityPolicyType.Aes128Sha256RsaOaep_SignAndEncrypt]
ANYONE = Caller("an anonymous caller")
REVIEW_S = 0.02
SERVICE_REVIEW_S = 0.25
# How long a busy thread may keep Python from the one that takes a write, each time that this needs it.
SWITCH_S = 0.0005
Codes = ua.StatusCodes


@dataclass
class Settings:
    access: str
    folder: str
    host: str
    port: int
    open_reads: bool
    version: str


def connect_to(access: Path, role: Role) -> Plant:
    return connect(access, role=role) if (access / "credential.pem").exists() else connect_complex(access, role=role)


class PlantServer(InternalServer):
    nodes: Nodes
    feed: Feed

    def __init__(self, settings: Settings, plant: Plant, folder: Folder) -> None:
        super().__init__()
        self.settings = settings
        self.plant = plant
        self.folder = folder
        self.refusals: set[str] = set()  # That have yet to be reported.
        self.writers: dict[tuple[object, ...], Writer] = {}  # By `Caller.as_writer`.
        self.grants = Grants(partial(connect_to, role="observer"), plant)
        self.allow_remote_admin = False
        self.loop = asyncio.get_running_loop()

    def create_session(self, name: Any, user: User = User(UserRole.Anonymous), external: bool = False) -> Session:
        return Session(self, name, user)

    def register_server(self, server: Any, conf: Any = None) -> None:
        raise ServiceError(Codes.BadServiceUnsupported)

    async def admit(self, session: Session) -> None:
        """Raises the reason for which the session may not be activated."""
        certificate = session.certificate
        if certificate and not self.folder.find(certificate):
            # It may have been trusted since the last review, and must then not turn up among the rejected again.
            self.folder.read()
        listed = self.folder.find(certificate)
        known_as = listed.name if listed else self.folder.reject(certificate) if certificate else "none"
        await self.await_grant(session)
        while (writer := self.writer_of(session)) and writer.is_starting():
            await asyncio.sleep(REVIEW_S)
        if not session.grant:
            self.refusals.add(f"{session.name[0]} may not connect to OPC UA with the certificate {known_as}")
            raise ServiceError(Codes.BadCertificateUntrusted if certificate else Codes.BadSecurityModeRejected)

    async def await_grant(self, session: Session) -> None:
        """Waits if the gateways have yet to answer for the credential that the session's caller has now."""
        while not await self._regrant(session):
            await asyncio.sleep(REVIEW_S)

    async def _regrant(self, session: Session) -> bool:
        """Gives the session its caller's present grant, or ends it. False while that grant is undecided."""
        caller = self.folder.find(session.certificate)
        grant = self.grants.of(caller) if caller else None
        if grant and (grant.is_given or not grant.is_decided):
            self._open_writer(grant.caller)
        if grant and not grant.is_decided:
            return False
        anyones = self.grants.of(ANYONE) if self.settings.open_reads else None
        session.grant = grant if grant and grant.is_given else anyones
        if session.is_activated() and not session.grant:
            await session.close_session()
        return True

    def _open_writer(self, caller: Caller) -> None:
        """A connection must have listened for a second before it may take a valve, and no write may wait so long."""
        if caller.access and caller.as_writer not in self.writers:
            with suppress(ValueError):  # The grant tells what is wrong with the folder.
                self.writers[caller.as_writer] = Writer(caller.name, caller.access, self.feed.show)

    def writer_of(self, session: Session) -> Writer | None:
        """Any thread may call it."""
        grant, caller = session.grant, self.folder.find(session.certificate)
        if grant and grant.is_given and caller and grant.caller.as_writer == caller.as_writer:
            return self.writers.get(caller.as_writer)
        return None

    def close_writers(self) -> None:
        for writer in self.writers.values():
            writer.closed.set()

    async def review_callers(self) -> None:
        while True:
            await asyncio.sleep(1)
            self.report_refusals()
            await asyncio.to_thread(self.folder.read)
            for session in list(self._external_sessions.values()):
                if session.is_activated():
                    await self._regrant(session)
            self.grants.close(KEPT_S)
            self._review_writers()

    def _review_writers(self) -> None:
        listed = {caller.as_writer: caller for caller in self.folder.callers.values()}
        for key, writer in list(self.writers.items()):
            # One that has written may hold valves, and outlasts its sessions.
            grant = (self.grants.of if writer.has_written else self.grants.find)(listed[key]) if key in listed else None
            if not grant or (grant.is_decided and not grant.is_given) or writer.closed.is_set():
                self.writers.pop(key).closed.set()

    async def review_service(self) -> None:
        """Redundant callers choose a server by its ServiceLevel: from 200 on it is healthy, and at 1 it has no data."""
        while True:
            served, areas = len(await asyncio.to_thread(areas_of, self.plant)), len(getattr(self.plant, "areas", [""]))
            level = 255 if served == areas else 1 + 198 * served // areas
            await self.write_attribute_value(ua.NodeId(ua.ObjectIds.Server_ServiceLevel),
                                             ua.DataValue(ua.Variant(level, ua.VariantType.Byte)))
            await asyncio.sleep(SERVICE_REVIEW_S)

    def report_refusals(self) -> None:
        while self.refusals:
            self.plant.report_refusal(self.refusals.pop())


async def serve(settings: Settings, plant: Plant, folder: Folder) -> None:
    binary_server_asyncio.UaProcessor = Channel
    asyncua_server.BinaryServer = Front
    subscription_service.InternalSubscription = Subscription
    inner = PlantServer(settings, plant, folder)
    server = Server(inner)
    server.name, server.manufacturer_name, server.product_uri = "Punctual", "Punctual", "urn:punctual"
    server.application_type = ua.ApplicationType.Server
    await server.init()
    await server.set_build_info("urn:punctual", "Punctual", "Punctual", settings.version, "", ua.get_win_epoch())
    await server.set_application_uri(folder.application_uri())
    await server.load_certificate(folder.certificate)
    await server.load_private_key(folder.key, format="pem")
    server.set_security_policy(POLICIES + [ua.SecurityPolicyType.NoSecurity] * settings.open_reads)
    server.set_identity_tokens([ua.AnonymousIdentityToken])
    url = f"opc.tcp://{f'[{settings.host}]' if ':' in settings.host else settings.host}:{settings.port}"
    server.set_endpoint(url)
    inner.nodes = Nodes(inner.aspace, await server.register_namespace(NAMESPACE), hasattr(plant, "areas"))
    inner.feed = Feed(plant, inner.nodes)
    await inner.feed.start()
    # A search for garbage among the nodes would take longer than a reading's deadline.
    gc.freeze()

    stopped = asyncio.Event()
    for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
        if signal.getsignal(number) != signal.SIG_IGN or number != signal.SIGHUP:
            asyncio.get_running_loop().add_signal_handler(number, stopped.set)
    async with AsyncExitStack() as running:
        running.callback(inner.grants.close)
        running.callback(inner.close_writers)
        await running.enter_async_context(server)
        say(f"serving {len(inner.nodes.tags)} flows on {url}, to the callers in {folder.trusted}; Ctrl-C stops")
        duties = [asyncio.create_task(duty) for duty in
                  (stopped.wait(), inner.feed.run(), inner.review_callers(), inner.review_service())]
        ended, _ = await asyncio.wait(duties, return_when=asyncio.FIRST_COMPLETED)
        for duty in duties:
            duty.cancel()
    inner.report_refusals()
    ended.pop().result()


class Faults(logging.Handler):
    """asyncua logs every refused request as an error. Only those that have ended in an exception are worth a line."""
    last = ""

    def emit(self, record: logging.LogRecord) -> None:
        if record.exc_info and (text := f"{record.getMessage()}: {record.exc_info[1]!r}") != self.last:
            self.last = text
            say(text)


def run(settings: Settings) -> int:
    log = logging.getLogger("asyncua")
    log.setLevel(logging.ERROR)
    log.addHandler(Faults())
    sys.setswitchinterval(SWITCH_S)
    try:
        folder = Folder(Path(settings.folder), Path(settings.access))
        with connect_to(Path(settings.access), "observer") as plant:
            asyncio.run(serve(settings, plant, folder))
    except ConnectionError as error:
        say(f"punctual: {error}")
        return 3
    except (OSError, ValueError) as error:
        say(str(error))
        return 2
    return 0
