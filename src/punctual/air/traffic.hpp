#pragma once

#include "punctual/air/transceiver.hpp"

namespace punctual {

/// Carries each emission from its transceiver to those that receive it, and counts what became of it.
class Traffic final : public Transceiver::Antenna {
public:
    /// `clocks` has one for each device, and outlives this.
    Traffic(const Site& site, const std::vector<DriftingClock>& clocks, Ether& ether);

    [[nodiscard]] Transceiver& transceiver(RadioId radio) { return transceivers_[radio]; }
    /// Runs the timer that is due next.
    void run_timer();

    void emit(const Emission& emission) override;
    void cut(const Emission& emission) override;
    void close_try(RadioId sender, bool acknowledged) override;
    void on_join(RadioId radio, Address group) override;

private:
    /// The radios of the device that has an address, or the radio that last joined a group.
    struct Addressee {
        RadioId first = 0;
        RadioId end = 0;
        bool is_gateway = false;

        [[nodiscard]] bool has(RadioId radio) const { return first <= radio && radio < end; }
    };
    /// A radio's last signal.
    struct Flight {
        Followers followers;
        Addressee addressee;  ///< No radios, unless it is a unicast frame.
        TryFate fate = TryFate::succeeded;
    };

    [[nodiscard]] AirCounters& counters_of(RadioId radio) {
        return ether_.areas[ether_.layout.area_of(radio)].counters;
    }
    void set_addressee(Address address, Addressee addressee);
    void prefetch(RadioId radio) const;
    /// The radios for which a signal that begins now is strong enough, among them all that are on its channel. Their
    /// tables are brought up to date.
    [[nodiscard]] std::span<const Hearer> find_hearers(const Signal& signal);
    void land(Transceiver& sender);
    [[nodiscard]] TryFate deliver(const Emission& emission, Hearer follower);
    [[nodiscard]] Frame damaged(const Emission& emission);
    /// Why none of the addressee's radios has locked onto a signal that has just begun.
    [[nodiscard]] TryFate why_unheard(const Signal& signal, Addressee addressee);
    /// How far a radio catches up as a signal ends: that comes before a change of window in the same microsecond.
    [[nodiscard]] TrueTime before_windows() const { return ether_.now - 1us; }

    Ether& ether_;
    std::vector<Transceiver> transceivers_;
    std::vector<Flight> flights_;
    std::vector<std::vector<Addressee>> addressees_;  ///< By area and address.
    std::vector<Transceiver*> stale_;                 ///< Kept between calls only so that it need not be allocated.
};

}  // namespace punctual
