"""The OPC UA server: its sessions, and its life from the start to a signal."""
import asyncio
import gc
import logging
import math
import secrets
import signal
import time
from collections import defaultdict
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from asyncua import Server, ua
from asyncua.common.utils import ServiceError
from asyncua.crypto.permission_rules import User, UserRole
from asyncua.server import internal_subscription
from asyncua.server.internal_server import InternalServer
from asyncua.server.internal_session import InternalSession

from .. import connect, connect_complex
from ..plant import Plant, Role
from .callers import Caller, Folder, say
from .credentials import Credentials
from .feed import Feed
from .history import Query
from .monitoring import Monitoring
from .nodes import NAMESPACE, Nodes
from .tags import Tag
from .writes import Writer

POLICIES = [ua.SecurityPolicyType.Aes256Sha256RsaPss_SignAndEncrypt,
            ua.SecurityPolicyType.Basic256Sha256_SignAndEncrypt,
            ua.SecurityPolicyType.Aes128Sha256RsaOaep_SignAndEncrypt]
ANYONE = Caller("an anonymous caller")
REVIEW_S = 0.02
CREDENTIALS_REVIEW_S = 0.25
# After a longer stall, writes may have waited in their sockets for so long that their senders have given up.
LONGEST_STALL_S = 0.5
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


class Session(InternalSession):
    iserver: "PlantServer"
    certificate = b""

    def __init__(self, server: "PlantServer", name: Any, user: User) -> None:
        super().__init__(server, server.aspace, server.subscription_service, name, user)
        # asyncua counts its tokens up, and lets whoever knows one use that session from another connection.
        self.auth_token = ua.ByteStringNodeId(secrets.token_bytes(32))
        self.external = True
        server.register_external_session(self)

    def caller(self) -> Caller | None:
        caller = self.iserver.folder.find(self.certificate)
        if caller and caller not in self.iserver.credentials.ended:
            return caller
        return ANYONE if self.iserver.settings.open_reads else None

    def activate_session(self, params: ua.ActivateSessionParameters, peer_certificate: bytes | None) -> Any:
        certificate = peer_certificate or b""
        if self.is_activated() and certificate != self.certificate:
            raise ServiceError(Codes.BadSecurityChecksFailed)
        self.certificate = certificate
        folder = self.iserver.folder
        if certificate and not folder.find(certificate):
            # It may have been trusted since the last review, and must then not turn up among the rejected again.
            folder.read()
        if listed := folder.find(certificate):
            self.iserver.arrived.add(listed)
        known_as = listed.name if listed else folder.reject(certificate) if certificate else "none"
        if not self.caller():
            self.iserver.refusals.add(f"{self.name[0]} may not connect to OPC UA with the certificate {known_as}")
            raise ServiceError(Codes.BadCertificateUntrusted if certificate else Codes.BadSecurityModeRejected)
        return super().activate_session(params, peer_certificate)

    async def write(self, params: ua.WriteParameters) -> list[ua.StatusCode]:
        writer = self.iserver.writer_for(self.caller() or ANYONE, self.name[0])
        commands: dict[Tag, dict[str, float]] = defaultdict(dict)
        targets = [self._add(commands, each) if writer else Codes.BadUserAccessDenied for each in params.NodesToWrite]
        # A command has all of its valve's values.
        whole = {tag: values for tag, values in commands.items() if len(values) == len(tag.flow.variables)}
        codes = await writer.write(whole, self.iserver.is_prompt) if writer and whole else {}
        return [ua.StatusCode(codes.get(each, Codes.BadWriteNotSupported) if isinstance(each, Tag) else each)
                for each in targets]

    def _add(self, commands: dict[Tag, dict[str, float]], write: ua.WriteValue) -> Tag | int:
        """Gives the valve that the value is for, or why it is refused."""
        tag, variable = self.iserver.nodes.variables.get(write.NodeId, (None, None))
        if tag is None or variable is None or not tag.flow.is_valve or write.AttributeId != ua.AttributeIds.Value:
            return int(Codes.BadNotWritable if write.NodeId in self.aspace else Codes.BadNodeIdUnknown)
        value = write.Value.Value.Value
        if write.IndexRange or not (write.Value.StatusCode is None or write.Value.StatusCode.is_good()):
            return int(Codes.BadWriteNotSupported)
        if not isinstance(value, int | float) or isinstance(value, bool) != (variable.type == "bool"):
            return int(Codes.BadTypeMismatch)
        if not math.isfinite(value):
            return int(Codes.BadOutOfRange)
        commands[tag][variable.name] = value
        return tag

    async def history_read(self, params: ua.HistoryReadParameters) -> list[ua.HistoryReadResult]:
        details = params.HistoryReadDetails
        if not isinstance(details, ua.ReadRawModifiedDetails) or details.IsReadModified:
            raise ServiceError(Codes.BadHistoryOperationUnsupported)
        if params.ReleaseContinuationPoints:
            return [ua.HistoryReadResult() for _ in params.NodesToRead]
        return [await asyncio.to_thread(self._history_of, node, details) for node in params.NodesToRead]

    def _history_of(self, node: ua.HistoryReadValueId, details: ua.ReadRawModifiedDetails) -> ua.HistoryReadResult:
        if (found := self.iserver.nodes.variables.get(node.NodeId)) is None:
            code = Codes.BadHistoryOperationUnsupported if node.NodeId in self.aspace else Codes.BadNodeIdUnknown
            return ua.HistoryReadResult(ua.StatusCode(code))
        return Query(self.iserver.plant, found[0].flow, found[1]).answer(details, node.ContinuationPoint)


class PlantServer(InternalServer):
    nodes: Nodes

    def __init__(self, settings: Settings, plant: Plant, folder: Folder) -> None:
        super().__init__()
        self.settings = settings
        self.plant = plant
        self.folder = folder
        self.refusals: set[str] = set()  # That have yet to be reported.
        self.writers: dict[Caller, Writer] = {}
        self.credentials = Credentials(partial(connect_to, role="observer"))
        self.arrived: set[Caller] = set()  # Those that have asked for a session since their credentials' last review.
        self.allow_remote_admin = False
        self._reviewed_at = time.monotonic()
        self._stalled_at = -math.inf

    def create_session(self, name: Any, user: User = User(UserRole.Anonymous), external: bool = False) -> Session:
        return Session(self, name, user)

    def register_server(self, server: Any, conf: Any = None) -> None:
        raise ServiceError(Codes.BadServiceUnsupported)

    def writer_for(self, caller: Caller, address: str) -> Writer | None:
        if caller.access is None:
            self.refusals.add(f"{caller.name} at {address} may not write through OPC UA")
            return None
        if caller not in self.writers:
            self.writers[caller] = Writer(caller.name, partial(connect_to, caller.access, "primary"), self.nodes)
        return self.writers[caller]

    def is_prompt(self) -> bool:
        now = time.monotonic()
        return now - self._reviewed_at < LONGEST_STALL_S and now - self._stalled_at > LONGEST_STALL_S

    async def review_writes(self) -> None:
        while True:
            await asyncio.sleep(REVIEW_S)
            if time.monotonic() - self._reviewed_at >= LONGEST_STALL_S:
                self._stalled_at = time.monotonic()
            self._reviewed_at = time.monotonic()
            for writer in list(self.writers.values()):
                await writer.review()

    async def review_callers(self) -> None:
        while True:
            await asyncio.sleep(1)
            self.report_refusals()
            await asyncio.to_thread(self.folder.read)
            for session in list(self._external_sessions.values()):
                if session.is_activated() and not session.caller():
                    await session.close_session()
            for caller in self.writers.keys() - (set(self.folder.callers.values()) - self.credentials.ended):
                await asyncio.to_thread(self.writers.pop(caller).close)

    async def review_credentials(self) -> None:
        while True:
            await asyncio.sleep(CREDENTIALS_REVIEW_S)
            present, self.arrived = self.arrived, set()
            present |= {session.caller() for session in self._external_sessions.values()} - {None}
            await self.credentials.review(present)

    def report_refusals(self) -> None:
        while self.refusals:
            self.plant.report_refusal(self.refusals.pop())


async def serve(settings: Settings, plant: Plant, folder: Folder) -> None:
    internal_subscription.MonitoredItemService = Monitoring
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
    feed = Feed(plant, inner.nodes)
    await feed.start()
    # A search for garbage among the nodes would take longer than a reading's deadline.
    gc.freeze()

    stopped = asyncio.Event()
    for number in signal.SIGINT, signal.SIGTERM, signal.SIGHUP:
        if signal.getsignal(number) != signal.SIG_IGN or number != signal.SIGHUP:
            asyncio.get_running_loop().add_signal_handler(number, stopped.set)
    async with server:
        say(f"serving {len(inner.nodes.tags)} flows on {url}, to the callers in {folder.trusted}; Ctrl-C stops")
        duties = [asyncio.create_task(duty) for duty in
                  (stopped.wait(), feed.run(), inner.review_writes(), inner.review_callers(),
                   inner.review_credentials())]
        ended, _ = await asyncio.wait(duties, return_when=asyncio.FIRST_COMPLETED)
        for duty in duties:
            duty.cancel()
    inner.report_refusals()
    inner.credentials.close()
    for writer in inner.writers.values():
        writer.close()
    ended.pop().result()


def run(settings: Settings) -> int:
    # It logs every refused request as an error.
    logging.getLogger("asyncua").setLevel(logging.CRITICAL)
    try:
        folder = Folder(Path(settings.folder))
        with connect_to(Path(settings.access), "observer") as plant:
            asyncio.run(serve(settings, plant, folder))
    except ConnectionError as error:
        say(f"punctual: {error}")
        return 3
    except (OSError, ValueError) as error:
        say(str(error))
        return 2
    return 0
