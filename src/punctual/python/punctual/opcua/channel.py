"""One connection. Each of its requests is held against the certificate that its secure channel has proved.

It is made on the thread of `front`, which alone decrypts and encrypts, and serves writes. The server's main loop
serves all other requests.
"""
import asyncio
import itertools
import logging
import threading
from collections.abc import Coroutine
from concurrent.futures import Future
from contextlib import closing
from typing import TYPE_CHECKING, Any

from asyncua import ua
from asyncua.common.utils import ServiceError
from asyncua.server.internal_session import SessionState
from asyncua.server.uaprocessor import UaProcessor
from asyncua.ua.ua_binary import nodeid_from_binary, struct_to_binary, uatcp_to_binary

from .callers import say
from .session import RECEPTION, Session
from .writes import Reception

if TYPE_CHECKING:
    from .server import PlantServer

CREATE = ua.NodeId(ua.ObjectIds.CreateSessionRequest_Encoding_DefaultBinary)
ACTIVATE = ua.NodeId(ua.ObjectIds.ActivateSessionRequest_Encoding_DefaultBinary)
WRITE = ua.NodeId(ua.ObjectIds.WriteRequest_Encoding_DefaultBinary)
HISTORY = ua.NodeId(ua.ObjectIds.HistoryReadRequest_Encoding_DefaultBinary)
Codes = ua.StatusCodes


class Channel(UaProcessor):
    iserver: "PlantServer"
    session: Session | None
    came_after = came_by = 0.0  # The request that is being taken in came between these.
    _numbers = itertools.count(1)

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._number = next(self._numbers)
        self._front = asyncio.get_running_loop()
        self._front_thread = threading.current_thread()
        self._unanswered: set[Future[None]] = set()
        # Requests are served in their order, but those for history wait only for each other.
        self._turn, self._history_turn = asyncio.Lock(), asyncio.Lock()

    def has_part(self) -> bool:
        """Whether a request has come in part."""
        return bool(self._connection._incoming_parts)

    async def process(self, header: ua.Header, body: Any) -> bool:
        """asyncua passes over a chunk that fails its checks, and leaves the caller to wait on a broken channel."""
        try:
            return bool(await super().process(header, body))
        except Exception as error:
            logging.getLogger("asyncua").error("%s is cut off", self.name[0], exc_info=error)
            refusal = ua.ErrorMessage(ua.StatusCode(Codes.BadSecurityChecksFailed), "")
            self._transport.write(uatcp_to_binary(ua.MessageType.Error, refusal))
            return False

    async def process_message(self, seqhdr: Any, body: Any) -> bool:
        if len(self._unanswered) >= self.iserver.max_pending_messages_per_connection:
            say(f"{self.name[0]} is cut off, since it has too many requests that wait")
            return False
        typeid = nodeid_from_binary(body.copy())
        answering = self._answer(seqhdr, body, Reception(self.came_after, self.came_by, self._number))
        if typeid == WRITE and self.session and self.iserver.writer_of(self.session):
            self._begin(answering, self._front)
        else:
            self._begin(_in_turn(self._history_turn if typeid == HISTORY else self._turn, answering), self.iserver.loop)
        return True

    async def close(self) -> None:
        self._begin(_in_turn(self._turn, super().close()), self.iserver.loop)

    def _begin(self, work: Coroutine[Any, Any, None], loop: asyncio.AbstractEventLoop) -> None:
        end = asyncio.run_coroutine_threadsafe(work, loop)
        self._unanswered.add(end)
        end.add_done_callback(self._unanswered.discard)

    async def _answer(self, seqhdr: Any, body: Any, reception: Reception) -> None:
        RECEPTION.set(reception)
        goes_on = False
        try:
            goes_on = await super().process_message(seqhdr, body)
        except Exception as error:
            say(f"{self.name[0]} is cut off, since its request can't be read: {error!r}")
        if not goes_on:
            self._front.call_soon_threadsafe(self._transport.close)

    def send_response(self, requesthandle: int, seqhdr: Any, response: Any,
                      msgtype: ua.MessageType = ua.MessageType.SecureMessage) -> None:
        """An exception from here would end a subscription in silence."""
        response.ResponseHeader.RequestHandle = requesthandle
        try:
            encoded = struct_to_binary(response)
        except Exception as error:
            say(f"a {type(response).__name__} for {self.name[0]} can't be encoded: {error!r}")
            fault = ua.ServiceFault()
            fault.ResponseHeader.ServiceResult = ua.StatusCode(Codes.BadEncodingError)
            return self.send_response(requesthandle, seqhdr, fault)
        if threading.current_thread() is self._front_thread:
            return self._transmit(encoded, msgtype, seqhdr.RequestId)
        self._front.call_soon_threadsafe(self._transmit, encoded, msgtype, seqhdr.RequestId)

    def _transmit(self, encoded: bytes, kind: ua.MessageType, request: int) -> None:
        if not self._transport.is_closing():
            self._transport.write(self._connection.message_to_binary(encoded, kind, request))

    def _proved_certificate(self) -> bytes:
        """A channel without security keeps whatever certificate its caller names, and checks no signature."""
        policy = self._connection.security_policy
        return bytes(policy.peer_certificate) if policy.Mode == ua.MessageSecurityMode.SignAndEncrypt else b""

    async def _process_message(self, typeid: ua.NodeId, requesthdr: ua.RequestHeader, seqhdr: Any, body: Any) -> bool:
        if not self._connection.is_open():
            raise ServiceError(Codes.BadSecureChannelIdInvalid)
        if typeid == ACTIVATE:
            await self._admit(self.session or self.iserver.lookup_external_session(requesthdr.AuthenticationToken))
        elif self.session and self.session.is_activated() and threading.current_thread() is not self._front_thread:
            await self.iserver.await_grant(self.session)
        try:
            goes_on: bool = await super()._process_message(typeid, requesthdr, seqhdr, body)
        except ServiceError as error:
            # Only this code makes a caller open a new session.
            has_ended = self.session and self.session.state is SessionState.Closed
            if has_ended and error.code == Codes.BadSessionNotActivated:
                raise ServiceError(Codes.BadSessionIdInvalid) from error
            raise
        if self.session and typeid == CREATE:
            self.session.certificate = self._proved_certificate()
        elif self.session and typeid == ACTIVATE:
            self._take_over(self.session)
        return goes_on

    def _take_over(self, session: Session) -> None:
        """The caller may have lost its former connection without the server's hearing of it."""
        former, session.channel = session.channel, self
        if former and former is not self and former.session is session:
            self._front.call_soon_threadsafe(former._transport.abort)
        for subscription in session.subscription_service.subscriptions.values():
            subscription.pub_result_callback = self.forward_publish_response
            subscription.pub_request_callback = self.get_publish_request

    async def _admit(self, session: Session | None) -> None:
        """asyncua gives a session to whoever names its token, before it checks anything, so this comes first."""
        if session is None:
            raise ServiceError(Codes.BadSessionIdInvalid)
        if session.certificate != self._proved_certificate():
            raise ServiceError(Codes.BadSecurityChecksFailed)
        await self.iserver.admit(session)

    def _should_close_session_on_transport_loss(self) -> bool:
        if not self.session or self.session.channel not in (None, self):
            return False
        return not (self.session.is_activated() and self.session.subscription_service.subscriptions)


async def _in_turn(turn: asyncio.Lock, work: Coroutine[Any, Any, None]) -> None:
    with closing(work):
        async with turn:
            await work
