#pragma once

#include "punctual/air/air.hpp"
#include "punctual/air/bit_errors.hpp"
#include "punctual/air/disturbances.hpp"
#include "punctual/air/noise.hpp"
#include "punctual/air/signal_log.hpp"
#include "punctual/air/surroundings.hpp"
#include "punctual/air/timing.hpp"

namespace punctual {

/// What became of a frame that a radio followed to its end.
enum class Decoding : std::uint8_t { intact, damaged_unnoticed, bit_errors, dropped };

struct Decoded {
    Decoding decoding = Decoding::intact;
    float total_dbm = 0;  ///< The mean of all power at the radio during the frame, the frame's own too.
};

struct Hearer {
    RadioId radio = 0;
    float dbm = 0;
};

/// The physics: who hears what, how strongly, and with which errors. It knows nothing of bytes or addresses.
class Medium {
public:
    Medium(const Site& site, const Layout& layout, const AirOptions& options);

    void schedule(const Event& event, std::size_t area) { disturbances_.add(event, area); }

    void begin(const Signal& signal) { signals_.begin(signal); }
    void end(const Signal& signal, TrueTime now) { signals_.end(signal.sender, signal.channel, now); }

    /// Those of `listeners` for which a signal that begins now is strong enough to lock onto.
    /// Valid until the next call.
    [[nodiscard]] std::span<const Hearer> hearers(const Signal& signal, std::span<const RadioId> listeners);
    /// For a signal that ends now.
    [[nodiscard]] Decoded decode(const Signal& signal, RadioId receiver, float received_dbm);
    /// The mean of all power, noise included, over an interval that ends now.
    [[nodiscard]] float energy_dbm(RadioId radio, Channel channel, Span during);

    [[nodiscard]] const Surroundings& surroundings() const { return surroundings_; }
    [[gnu::always_inline]] void prefetch(RadioId radio) const {
        surroundings_.prefetch_index(radio);
        signals_.prefetch(radio);
    }

private:
    /// A signal on its way into `bursts_`.
    struct Overlap {
        Span during;
        float sent_dbm = 0;  ///< Less what the receiver's filter takes.
    };

    /// Fills `bursts_` with everything but the signals of `wanted`.
    void gather(RadioId radio, Channel channel, Span during, RadioId wanted);
    [[nodiscard]] float received_dbm(float sent_dbm, const Probe& probe, TrueTime now) const;
    [[nodiscard]] bool stands_out(const Signal& signal, Hearer hearer);
    /// The mean of all power in `bursts_`.
    [[nodiscard]] float mean_milliwatts(Span during) const;
    /// Noise and weighted interference in `bursts_` at one time.
    [[nodiscard]] float unwanted_milliwatts(TrueTime time) const;
    /// A frame amid `bursts_` has no bit error with probability exp(-hazard).
    [[nodiscard]] double hazard(Span during, float milliwatts);

    Timing timing_;
    float full_power_dbm_;
    float ignored_dbm_;
    float lock_db_;
    float interference_weight_;
    bool locks_on_sinr_;
    std::unique_ptr<Links> links_;
    Noise noise_;
    Disturbances disturbances_;
    SignalLog signals_;
    BitErrorTable bit_errors_;
    Random random_;
    std::vector<float> least_lockable_dbm_;  ///< For each receiver, before fading and its own quality.
    Surroundings surroundings_;
    // Kept between calls only so that they need not be allocated.
    std::vector<Probe> probes_;
    std::vector<Overlap> overlaps_;
    std::vector<Hearer> hearers_;
    Bursts bursts_;
};

}  // namespace punctual
