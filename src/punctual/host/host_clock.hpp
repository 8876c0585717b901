#pragma once

#include <functional>

#include "punctual/core/fresh_clock.hpp"
#include "punctual/net/loop.hpp"

// What runs a device's, gateway's or controller's logic on a real machine: its clock, radios, wires and flash.
namespace punctual::host {

/// A node's own clock. This one is the machine's; a simulated plant derives one that drifts.
class HostClock {
public:
    virtual ~HostClock() = default;
    [[nodiscard]] virtual Instant at(net::MachineTime time) const { return Instant{time.time_since_epoch()}; }
    /// The first machine time at which the clock reads `instant` or later.
    [[nodiscard]] virtual net::MachineTime when(Instant instant) const {
        return net::MachineTime{instant.time_since_epoch()};
    }
    /// Whether the air runs this node's radios on this very clock, so that instants need no translating.
    [[nodiscard]] virtual bool shared_with_radio() const { return false; }

    [[nodiscard]] Instant now() const { return at(net::machine_now()); }
    [[nodiscard]] FreshClock fresh() const {
        return {[this] { return now(); }};
    }
};

const HostClock& machine_clock();

/// The drift to allow for between two nodes' clocks: the plant's crystals', and no less than a computer's.
constexpr double drift_allowance_ppm(double crystal_ppm) { return crystal_ppm > 100 ? crystal_ppm : 100; }

/// The one way into a node's logic. Each call gets a fresh reading of the clock, so that no pause makes a message
/// look young, and is followed by the logic's wake-up if that is due, and by setting the timer for the next.
class Waker {
public:
    struct Logic {
        std::function<Instant()> next_wakeup;
        std::function<void(Instant now)> on_wakeup;
        /// If given, it comes before each call into the logic, to fetch the logic's state into the cache.
        std::function<void(Instant now)> warm_up;
    };

    Waker(net::Loop& loop, const HostClock& clock, Logic logic);

    template <class Call>
    void enter(const Call& call) {
        visit(call);
        if (depth_ == 0) settle();
    }

    /// The same, but a wake-up that is due waits for the loop's next turn.
    template <class Call>
    void enter_quietly(const Call& call) {
        visit(call);
        if (depth_ == 0) set_timer(logic_.next_wakeup());
    }

    /// Whether this is a call from inside the logic, by way of one of its listeners.
    [[nodiscard]] bool inside() const { return depth_ > 0; }
    [[nodiscard]] const HostClock& clock() const { return clock_; }
    [[nodiscard]] net::Loop& loop() const { return loop_; }
    /// Sets the timer. Call it once when the logic has been made.
    void settle();

private:
    template <class Call>
    void visit(const Call& call) {
        if (depth_++ == 0 && logic_.warm_up) logic_.warm_up(clock_.now());
        try {
            call(clock_.now());
        } catch (...) {
            --depth_;
            // The loop may be run again.
            timer_.set_after(0us);
            throw;
        }
        --depth_;
    }

    void set_timer(Instant next);

    net::Loop& loop_;
    const HostClock& clock_;
    Logic logic_;
    net::Timer timer_;
    int depth_ = 0;
};

}  // namespace punctual::host
