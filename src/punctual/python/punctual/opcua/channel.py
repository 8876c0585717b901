"""One connection. Each of its requests is held against the certificate that its secure channel has proved."""
from typing import TYPE_CHECKING, Any

from asyncua import ua
from asyncua.common.utils import ServiceError
from asyncua.server.uaprocessor import UaProcessor

from .session import Session

if TYPE_CHECKING:
    from .server import PlantServer

CREATE = ua.NodeId(ua.ObjectIds.CreateSessionRequest_Encoding_DefaultBinary)
ACTIVATE = ua.NodeId(ua.ObjectIds.ActivateSessionRequest_Encoding_DefaultBinary)
Codes = ua.StatusCodes


class Channel(UaProcessor):
    iserver: "PlantServer"
    session: Session | None

    def _proved_certificate(self) -> bytes:
        """A channel without security keeps whatever certificate its caller names, and checks no signature."""
        policy = self._connection.security_policy
        return bytes(policy.peer_certificate) if policy.Mode == ua.MessageSecurityMode.SignAndEncrypt else b""

    async def _process_message(self, typeid: ua.NodeId, requesthdr: ua.RequestHeader, seqhdr: Any, body: Any) -> bool:
        if not self._connection.is_open():
            raise ServiceError(Codes.BadSecureChannelIdInvalid)
        if typeid == ACTIVATE:
            await self._admit(self.session or self.iserver.lookup_external_session(requesthdr.AuthenticationToken))
        elif self.session and self.session.is_activated():
            await self.iserver.await_grant(self.session)
        goes_on: bool = await super()._process_message(typeid, requesthdr, seqhdr, body)
        if self.session and typeid == CREATE:
            self.session.certificate = self._proved_certificate()
        elif self.session and typeid == ACTIVATE:
            for subscription in self.session.subscription_service.subscriptions.values():
                subscription.pub_result_callback = self.forward_publish_response
                subscription.pub_request_callback = self.get_publish_request
        return goes_on

    async def _admit(self, session: Session | None) -> None:
        """asyncua gives a session to whoever names its token, before it checks anything, so this comes first."""
        if session is None:
            raise ServiceError(Codes.BadSessionIdInvalid)
        if session.certificate != self._proved_certificate():
            raise ServiceError(Codes.BadSecurityChecksFailed)
        await self.iserver.admit(session)

    def _should_close_session_on_transport_loss(self) -> bool:
        return not (self.session and self.session.is_activated() and self.session.subscription_service.subscriptions)
