#pragma once

#include <memory>

#include "punctual/air/counters.hpp"
#include "punctual/air/drifting_clock.hpp"
#include "punctual/air/site.hpp"
#include "punctual/plant/scenario.hpp"
#include "punctual/radio/radio.hpp"

namespace punctual {

/// `device` is a place in `Site::devices`, and so for a plant alone in its `Directory::devices`.
/// `radio` counts that device's radios from 0.
struct RadioPlace {
    std::size_t device = 0;
    std::size_t radio = 0;
};

/// The driver's side of the air. `now` is the air's time, and the instants inside are on the device's clock.
/// These may call any radio, and anything of the Air but `advance_to` and `step`.
class AirListener {
public:
    virtual ~AirListener() = default;
    virtual void on_frame(TrueTime now, RadioPlace place, const Reception& reception) = 0;
    virtual void on_transmit_done(TrueTime now, RadioPlace place, const TransmitResult& result) = 0;
    virtual void on_energy(TrueTime now, RadioPlace place, Channel channel, float dbm) = 0;
    virtual void on_window_failed(TrueTime /*now*/, RadioPlace /*place*/, const WindowFailure& /*failure*/) {}
};

struct AirOptions {
    std::uint64_t seed = 1;
    ClockStart clock_start = ClockStart::random;
    /// The air applies `host_delay_us` itself, by telling the listener of each event that much later; commands
    /// then take effect at once. The live driver turns this off, because its delay is real.
    bool delays_host = true;
    /// Two of ns-3's rules, for checking against its results. No plant can set them.
    bool ifs_before_backoff = false;
    bool locks_on_sinr = false;
};

/// Every radio of a site and the air between them. It has no clock of its own: a driver moves its time.
/// The same site, options and calls always give the same events.
///
///     air.advance_to(now);                   // before anything that may command a radio
///     air.radio({device, 0}).transmit(...);  // takes effect at air.now()
///     sleep until air.next_event(), which any command may bring forward
class Air {
public:
    /// Every device starts with power, and deaf. Throws BadInput if a trace that the plant names is bad.
    Air(const Site& site, const AirOptions& options, AirListener& listener);
    ~Air();
    Air(const Air&) = delete;
    Air& operator=(const Air&) = delete;

    [[nodiscard]] std::size_t radio_count(std::size_t device) const;
    /// Valid for as long as the Air. Without power it ignores commands. A command that breaks the contract
    /// in radio.hpp, such as a second `transmit` or a channel that the plant lacks, throws std::logic_error.
    [[nodiscard]] Radio& radio(RadioPlace place);
    /// `DriftingClock(area.own_seed(options.seed), name, clock_ppm, options.clock_start)`. It runs on without power.
    [[nodiscard]] const DriftingClock& clock(std::size_t device) const;

    [[nodiscard]] TrueTime now() const;
    /// When the air next has work, or `end_of_time`. Most of its work does not reach the listener.
    [[nodiscard]] TrueTime next_event() const;
    /// The device whose host will be told of something after `ahead` others, if that is known yet.
    [[nodiscard]] std::optional<std::size_t> upcoming_host(std::size_t ahead) const;
    /// Does all work up to and including `time`, and moves `now` there. An earlier time does nothing,
    /// and `end_of_time` leaves `now` at the last piece of work.
    void advance_to(TrueTime time);
    /// Works towards `limit`, but returns true as soon as it has told the listener of one event, which may have
    /// given the driver something earlier to do. Returns false once `now` is `limit` and nothing is left to do.
    bool step(TrueTime limit);

    /// Makes an interference, obstruct or loss event start and end at its times. Other kinds are ignored:
    /// pass every event of the scenario. Power and pauses are the driver's to call. The event names devices by
    /// their places in that area. Interference reaches every area, and counts once if several areas have the same.
    void schedule(const Event& event, std::size_t area = 0);
    /// Losing power cuts a frame short, forgets every setting and drops the events not yet told.
    void set_power(std::size_t device, bool on);
    /// A paused host is told nothing. Each radio keeps, and acknowledges, up to 4 frames for it, and finishes
    /// the transmission that it has. All that was held is told, in order, once the pause ends.
    void set_paused(std::size_t device, bool paused);

    /// Of what that area's radios have sent.
    [[nodiscard]] const AirCounters& counters(std::size_t area = 0) const;

private:
    class Model;
    std::unique_ptr<Model> model_;
};

}  // namespace punctual
