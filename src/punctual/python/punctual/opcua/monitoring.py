"""Which changes a monitored item reports, by OPC 10000-4.

asyncua's own rule lets a deadband swallow a change of status, and lets a value creep through one unreported.
Nor does it say when an item's queue has overflowed.
"""
import math
from collections.abc import Callable
from dataclasses import replace
from typing import Any

from asyncua import ua
from asyncua.server.address_space import AddressSpace
from asyncua.server.internal_subscription import InternalSubscription
from asyncua.server.monitored_item_service import MonitoredItemService

from .nodes import Nodes
from .tags import OVERFLOW

# While the server encodes one caller's queues, it serves no readings to the others.
LONGEST_REVISED_QUEUE = 10


def unknown_node() -> ua.DataValue:
    return ua.DataValue(StatusCode=ua.StatusCode(ua.StatusCodes.BadNodeIdUnknown))


def is_news(last: ua.DataValue | None, value: ua.DataValue, wanted: Any) -> bool:
    """`last` is what was last reported, and `wanted` the item's filter. A deadband in percent counts as none."""
    if last is None or value.StatusCode.value & OVERFLOW or (last.StatusCode.value ^ value.StatusCode.value) >> 16:
        return True
    trigger = getattr(wanted, "Trigger", ua.DataChangeTrigger.StatusValue)
    if trigger == ua.DataChangeTrigger.Status:
        return False
    before, after = last.Value.Value, value.Value.Value
    if getattr(wanted, "DeadbandType", None) == ua.DeadbandType.Absolute and isinstance(after, int | float):
        return not abs(after - before) <= wanted.DeadbandValue
    return bool(before != after or (trigger == ua.DataChangeTrigger.StatusValueTimestamp
                                    and last.SourceTimestamp != value.SourceTimestamp))


class Monitoring(MonitoredItemService):
    def __init__(self, subscription: InternalSubscription, space: AddressSpace,
                 sees: Callable[[ua.NodeId], bool], nodes: Nodes) -> None:
        super().__init__(subscription, space)
        self._sees = sees
        self._nodes = nodes

    def _queue_size(self, node: ua.NodeId, requested: int) -> int:
        """A queue of one would drop readings and may not say so, so it grows towards two intervals' readings."""
        size: int = self._revise_queue_size(requested)
        if size > 1 or node not in self._nodes.variables:
            return size
        period_ms = 1000 * self._nodes.variables[node][0].flow.period
        interval_ms: float = self.isub.data.RevisedPublishingInterval
        return min(2 * math.ceil(interval_ms / period_ms), LONGEST_REVISED_QUEUE)

    def _make_monitored_item_common(self, params: ua.MonitoredItemCreateRequest) -> tuple[Any, Any]:
        result, item = super()._make_monitored_item_common(params)
        size = self._queue_size(params.ItemToMonitor.NodeId, params.RequestedParameters.QueueSize)
        result.RevisedQueueSize = item.queue_size = size
        return result, item

    def _modify_monitored_item(self, params: ua.MonitoredItemModifyRequest) -> ua.MonitoredItemModifyResult:
        if (item := self._monitored_items.get(params.MonitoredItemId)) is None:
            return ua.MonitoredItemModifyResult(ua.StatusCode(ua.StatusCodes.BadMonitoredItemIdInvalid))
        wanted = params.RequestedParameters
        item.client_handle, item.filter = wanted.ClientHandle, wanted.Filter
        item.queue_size = self._queue_size(item.read_value_id.NodeId, wanted.QueueSize)
        return ua.MonitoredItemModifyResult(ua.StatusCode(), self.isub.data.RevisedPublishingInterval, item.queue_size)

    async def datachange_callback(self, handle: int, value: ua.DataValue, error: ua.StatusCode | None = None) -> None:
        number = self._monitored_datachange[handle]
        item = self._monitored_items[number]
        if item.mode == ua.MonitoringMode.Disabled:
            item.mvalue.current_dvalue = None
            return
        if not self._sees(item.read_value_id.NodeId):
            value = unknown_node()
        if not is_news(item.mvalue.current_dvalue, value, item.filter):
            return
        item.mvalue.current_dvalue = value
        queue = self.isub._triggered_datachanges.get(number, ())
        overflows = 1 < item.queue_size <= len(queue)
        await self.isub.enqueue_datachange_event(number, ua.MonitoredItemNotification(item.client_handle, value),
                                                 item.queue_size)
        if overflows:
            oldest = queue[0].Value
            queue[0].Value = replace(oldest, StatusCode=ua.StatusCode(oldest.StatusCode.value | OVERFLOW))
