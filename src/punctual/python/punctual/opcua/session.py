"""One caller's session: its services, each within what that caller is granted."""
import asyncio
import math
import secrets
from collections import defaultdict
from collections.abc import Callable
from contextvars import ContextVar
from typing import TYPE_CHECKING, Any

from asyncua import ua
from asyncua.common.utils import ServiceError
from asyncua.crypto.permission_rules import User
from asyncua.server.internal_session import InternalSession
from asyncua.server.subscription_service import SubscriptionService

from .grants import Grant
from .history import Query, page_rows
from .monitoring import Monitoring, unknown_node
from .tags import Tag
from .writes import Reception

if TYPE_CHECKING:
    from .channel import Channel
    from .server import PlantServer

RECEPTION: ContextVar[Reception] = ContextVar("reception")  # Of the request that is being served.
# asyncua takes any interval, and at 0 publishes from within each notification. Readings are served no more often.
INTERVALS_MS = 20, 3_600_000
Codes = ua.StatusCodes


class Session(InternalSession):
    iserver: "PlantServer"
    certificate = b""  # Whose key the channel that made the session has proved.
    grant: Grant | None = None
    channel: "Channel | None" = None  # On which it was last activated.

    def __init__(self, server: "PlantServer", name: Any, user: User) -> None:
        # asyncua's sessions share one table of subscriptions, in which each can read and take the others'.
        super().__init__(server, server.aspace, SubscriptionService(server.aspace, server), name, user)
        # A caller that outlives a restart must not find a new subscription under an old one's number.
        self.subscription_service._sub_id_counter = secrets.randbits(31)
        # asyncua counts its tokens up, and lets whoever knows one use that session from another connection.
        self.auth_token = ua.ByteStringNodeId(secrets.token_bytes(32))
        self.external = True
        server.register_external_session(self)

    def sees(self, node: ua.NodeId) -> bool:
        subject = self.iserver.nodes.subject_of(node)
        return not subject or self.iserver.settings.open_reads or bool(self.grant and self.grant.shows(subject))

    async def close_session(self, delete_subs: bool = True) -> None:
        """No other session can take its subscriptions, so they always end with it."""
        await super().close_session(True)

    async def read(self, params: ua.ReadParameters) -> list[ua.DataValue]:
        values = await super().read(params)
        return [value if self.sees(each.NodeId) else unknown_node() for each, value in zip(params.NodesToRead, values)]

    async def browse(self, params: ua.BrowseParameters) -> list[ua.BrowseResult]:
        results: list[ua.BrowseResult] = await super().browse(params)
        for each, result in zip(params.NodesToBrowse, results):
            result.References = [reference for reference in result.References if self.sees(reference.NodeId)]
            if not self.sees(each.NodeId):
                result.StatusCode, result.References = ua.StatusCode(Codes.BadNodeIdUnknown), []
        return results

    async def translate_browsepaths_to_nodeids(self, params: list[ua.BrowsePath]) -> list[ua.BrowsePathResult]:
        results: list[ua.BrowsePathResult] = await super().translate_browsepaths_to_nodeids(params)
        for path, result in zip(params, results):
            if not all(map(self.sees, [path.StartingNode, *(target.TargetId for target in result.Targets)])):
                result.StatusCode, result.Targets = ua.StatusCode(Codes.BadNoMatch), []
        return results

    async def create_subscription(self, params: ua.CreateSubscriptionParameters, callback: Callable[..., Any],
                                  request_callback: Callable[..., Any] | None = None) -> ua.CreateSubscriptionResult:
        shortest, longest = INTERVALS_MS
        params.RequestedPublishingInterval = min(max(shortest, params.RequestedPublishingInterval), longest)
        result = await super().create_subscription(params, callback, request_callback)
        result.RevisedLifetimeCount = max(result.RevisedLifetimeCount, 3 * result.RevisedMaxKeepAliveCount)
        subscription = self.subscription_service.subscriptions[result.SubscriptionId]
        subscription.monitored_item_srv = Monitoring(subscription, self.aspace, self.sees, self.iserver.nodes)
        return result

    def republish(self, params: ua.RepublishParameters) -> ua.NotificationMessage:
        """asyncua answers with an empty message what it does not have, and callers then ask again for ever."""
        if (subscription := self.subscription_service.subscriptions.get(params.SubscriptionId)) is None:
            raise ServiceError(Codes.BadSubscriptionIdInvalid)
        if (result := subscription._not_acknowledged_results.get(params.RetransmitSequenceNumber)) is None:
            raise ServiceError(Codes.BadMessageNotAvailable)
        return result.NotificationMessage

    async def write(self, params: ua.WriteParameters) -> list[ua.StatusCode]:
        writer = self.iserver.writer_of(self)
        if not writer and self.grant:
            self.iserver.refusals.add(f"{self.grant.caller.name} at {self.name[0]} may not write through OPC UA")
        commands: dict[Tag, dict[str, float]] = defaultdict(dict)
        targets = [self._add(commands, each) if writer else Codes.BadUserAccessDenied for each in params.NodesToWrite]
        # A command has all of its valve's values.
        whole = {tag: values for tag, values in commands.items() if len(values) == len(tag.flow.variables)}
        codes = await writer.write(whole, RECEPTION.get()) if writer and whole else {}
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
        results = []
        for node in params.NodesToRead:
            if not self.is_activated():
                raise ServiceError(Codes.BadSessionClosed)
            results.append(await asyncio.to_thread(self._history_of, node, details, page_rows(len(params.NodesToRead))))
        return results

    def _history_of(self, node: ua.HistoryReadValueId, details: ua.ReadRawModifiedDetails,
                    most_rows: int) -> ua.HistoryReadResult:
        if node.NodeId not in self.aspace or not self.sees(node.NodeId):
            return ua.HistoryReadResult(ua.StatusCode(Codes.BadNodeIdUnknown))
        if (found := self.iserver.nodes.variables.get(node.NodeId)) is None:
            return ua.HistoryReadResult(ua.StatusCode(Codes.BadHistoryOperationUnsupported))
        return Query(self.iserver.plant, found[0].flow, found[1]).answer(details, node.ContinuationPoint, most_rows)
