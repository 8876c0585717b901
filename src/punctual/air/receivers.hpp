#pragma once

#include <boost/container/small_vector.hpp>

#include "punctual/air/medium.hpp"

namespace punctual {

/// The radios that are locked onto a signal and want it. Only a broadcast has many.
using Followers = boost::container::small_vector<Hearer, 2>;

/// The receiving half of every radio: its channel, its address filter, and the signal that it is locked onto.
/// Each signal visits many of them, so they are small and lie together.
class Receivers {
public:
    static constexpr Channel untuned = 0;

    /// Which signals a radio follows to their end. Others only keep it busy.
    struct Filter {
        Address address{};
        Address group = broadcast;  ///< `broadcast` for none.
        bool overhears = false;
        bool awaits_ack = false;

        [[nodiscard]] bool answers_to(Address destination) const {
            return destination != broadcast && (destination == address || destination == group);
        }
        [[nodiscard]] bool passes(Address destination) const {
            return overhears || destination == broadcast || answers_to(destination);
        }
    };

    /// What a signal is to a radio, by its filter.
    enum class Interest : std::uint8_t { none, frame, ack };

    struct Receiver {
        TrueTime hears_from;  ///< When it has finished turning. `end_of_time` while it turns to send and sends.
        Span lock;            ///< The last signal that it locked onto; empty once it has left.
        Filter filter;
        Channel channel = untuned;
        Interest locked_onto = Interest::none;
    };

    Receivers(const Site& site, const Layout& layout);

    [[nodiscard]] const Receiver& operator[](RadioId radio) const { return receivers_[radio]; }
    [[nodiscard]] const RadioSet& tuned(Channel channel) const { return tuned_[channel_index(channel)]; }
    [[nodiscard]] Filter& filter(RadioId radio) { return receivers_[radio].filter; }
    /// Whether both have the same PAN id.
    [[nodiscard]] bool share_network(RadioId one, RadioId other) const { return networks_[one] == networks_[other]; }

    /// Drops what the radio is receiving, and leaves it deaf until `hears_from`.
    void turn(RadioId radio, Channel channel, TrueTime now, TrueTime hears_from);

    /// Lets every hearer that can lock onto a signal that begins now do so. An acknowledgement has no `destination`.
    /// Adds those that want the signal to `followers`.
    void offer(const Signal& signal, std::optional<Address> destination, std::span<const Hearer> hearers,
               Followers& followers);
    [[nodiscard]] bool still_follows(RadioId radio, const Signal& signal) const {
        const Span lock = receivers_[radio].lock;
        return lock.from == signal.during.from && lock.until == signal.during.until;
    }

private:
    std::vector<Receiver> receivers_;
    std::vector<std::uint16_t> networks_;  ///< Apart, so that two receivers fit a cache line.
    std::vector<RadioSet> tuned_;          ///< For each channel, without those that are sending.
};

}  // namespace punctual
