#pragma once

#include <utility>
#include <vector>

#include "punctual/core/random.hpp"
#include "punctual/host/clock_fit.hpp"
#include "punctual/host/delays.hpp"
#include "punctual/host/host_clock.hpp"
#include "punctual/net/dialer.hpp"
#include "punctual/radio/radio.hpp"
#include "punctual/wire/peer_clock.hpp"

namespace punctual::host {

struct Attach;
struct RadioEvent;

/// A host's radios, at the far end of a link. A port to real hardware replaces this and nothing else.
///
/// While the link is down, settings are kept and a transmission waits. The radios get both when it is back.
/// A table of windows is a setting. Single windows are lost: their time would be over.
class RemoteRadios {
public:
    RemoteRadios(Waker& waker, net::Connector connector, Address address, std::size_t count, const Hardware& hardware);
    ~RemoteRadios();

    [[nodiscard]] std::vector<Radio*> radios();
    /// Call it before the loop runs.
    void serve(RadioHost& host) { host_ = &host; }
    /// `on_link` is told whenever the radios become usable, or cease to be. They start unusable.
    void watch_link(std::function<void(bool up)> on_link) { on_link_ = std::move(on_link); }
    /// Leaves the radios to another host until `take`, and meanwhile links and reads their clock. Call it before the
    /// loop runs.
    void wait_in_line() { waits_ = true; }
    /// Whether `take` would make them usable at once, with a clock that has been read well.
    [[nodiscard]] bool can_take() const;
    void take();
    /// Closes the link for good. The host hears nothing more.
    void let_go();

    /// Why the radios can't be used now; empty if they can.
    [[nodiscard]] std::string trouble() const;
    /// From each frame or result of a transmission until the host was told, since the last call.
    Delays take_delays() { return std::exchange(delays_, {}); }

private:
    class Proxy;

    void on_open();
    void on_message(ByteView bytes);
    void on_beat(const ClockBeat& beat);
    void on_event(const RadioEvent& event);
    void on_close();
    void send_beat();
    [[nodiscard]] Attach attachment() const;
    void begin();
    /// For placing frames and windows.
    [[nodiscard]] Instant on_radio_clock(Instant instant) const;
    [[nodiscard]] Instant earliest_on_radio_clock(Instant instant) const;
    /// What the radio has taken off an event's date, as `on_radio_clock` reckons it.
    [[nodiscard]] Duration dating_bias(Instant dated) const;
    /// `Radio::time_doubt`, for frames within a beat's period of now.
    [[nodiscard]] Duration time_doubt() const;
    [[nodiscard]] Duration time_doubt_at(Instant instant) const;

    Waker& waker_;
    Address address_;
    double drift_ppm_;
    Random random_;
    RadioHost* host_ = nullptr;
    std::function<void(bool up)> on_link_ = [](bool /*up*/) {};
    std::vector<std::unique_ptr<Proxy>> proxies_;
    bool waits_ = false;
    int answered_beats_ = 0;  ///< On this link.
    bool usable_ = false;
    bool centres_times_ = false;
    PeerClock radio_clock_;
    ClockFit radio_clock_fit_;
    /// The bound by which the radio dates its events, rebuilt from its answer to each beat.
    PeerClock host_clock_at_radio_;
    net::Timer beat_timer_;
    Duration beat_gap_{};
    Delays delays_;
    net::Dialer dialer_;
};

}  // namespace punctual::host
