#include "punctual/bridge/write_queue.hpp"

namespace punctual::bridge {

void WriteQueue::add(FlowId valve, const Payload& payload, const Reception& reception, OnEnd on_end) {
    const PayloadFormat* format = dispatcher_.format(valve);
    if (format == nullptr) return on_end(Dispatch::outdated);
    waiting_[valve].push_back({*format, payload, reception, std::move(on_end)});
}

bool WriteQueue::send() {
    for (auto& [valve, writes] : waiting_) {
        for (; !writes.empty(); writes.pop_front()) {
            const Waiting& write = writes.front();
            const PayloadFormat* format = dispatcher_.format(valve);
            const Dispatch dispatch = format != nullptr && *format == write.format
                                          ? dispatcher_.command({{valve, write.payload}}, write.reception)
                                          : Dispatch::outdated;
            if (dispatch == Dispatch::waits) break;
            write.on_end(dispatch);
        }
    }
    std::erase_if(waiting_, [](const auto& valve) { return valve.second.empty(); });
    return !waiting_.empty();
}

}  // namespace punctual::bridge
