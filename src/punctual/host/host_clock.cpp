#include "punctual/host/host_clock.hpp"

namespace punctual::host {

const HostClock& machine_clock() {
    static const HostClock clock;
    return clock;
}

Waker::Waker(net::Loop& loop, const HostClock& clock, Logic logic)
    : loop_(loop), clock_(clock), logic_(std::move(logic)), timer_(loop, [this] {
          if (logic_.warm_up) logic_.warm_up(clock_.now());
          settle();
      }) {}

void Waker::settle() {
    Instant next = logic_.next_wakeup();
    // Only once: logic that is always due must still let the loop read its sockets.
    if (next <= clock_.now()) {
        visit(logic_.on_wakeup);
        next = logic_.next_wakeup();
    }
    set_timer(next);
}

void Waker::set_timer(Instant next) {
    timer_.set(next == never ? net::MachineTime::max() : clock_.when(std::max(next, Instant{})));
}

}  // namespace punctual::host
