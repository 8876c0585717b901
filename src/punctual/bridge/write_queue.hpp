#pragma once

#include <deque>

#include "punctual/bridge/write_dispatcher.hpp"

namespace punctual::bridge {

/// For bridges whose callers don't await one write before the next. Each valve's writes keep their order, and none
/// waits for another valve.
class WriteQueue {
public:
    using OnEnd = std::function<void(Dispatch)>;

    explicit WriteQueue(WriteDispatcher& dispatcher) : dispatcher_(dispatcher) {}

    /// `on_end` is called once, and never with `waits`. Call `send` next.
    void add(FlowId valve, const Payload& payload, const Reception& reception, OnEnd on_end);
    /// Returns whether a write still waits. If so, call it again shortly.
    bool send();

private:
    struct Waiting {
        PayloadFormat format;
        Payload payload;
        Reception reception;
        OnEnd on_end;
    };

    WriteDispatcher& dispatcher_;
    std::map<FlowId, std::deque<Waiting>> waiting_;
};

}  // namespace punctual::bridge
