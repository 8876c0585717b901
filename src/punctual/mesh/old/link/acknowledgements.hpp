#pragma once

#include "punctual/core/random.hpp"
#include "punctual/mesh/old/frame/packet.hpp"

namespace punctual::mesh::old {

/// Decides what a node's acknowledgements say. One with state takes 928 us of air and a bare one 352, so a node that
/// hears many frames sends its state only part of the time: its children still hear it many times a second.
class Acknowledgements {
public:
    Acknowledgements(Instant now, bool is_root);

    /// A frame of messages has come. With `needs_state`, its sender has a use for the state.
    void on_frame(bool needs_state);
    /// Someone has asked for the state.
    void on_probe(Instant now);
    /// A frame could not be opened. Only an acknowledgement with a tag shows its sender that something is wrong.
    void on_refused(Instant now);
    /// Whether the advert is old enough to be worked out again.
    [[nodiscard]] bool is_stale(Instant now, std::size_t queued) const;
    /// True if the radios need loading.
    bool update(Instant now, const Advert& advert, std::size_t queued, Random& random);

    [[nodiscard]] const Advert& advert() const { return advert_; }
    /// Whether those in appointments must have state too, although it takes their time.
    [[nodiscard]] bool urgent(Instant now) const { return now < refused_until_ || advert_.rank == no_rank; }
    /// Whether they should have the gateway's pulse, and not the backbone's prospect.
    [[nodiscard]] bool with_pulse() const { return with_pulse_; }
    [[nodiscard]] bool bare() const { return bare_; }

private:
    void follow_level(Instant now, std::uint8_t level);

    bool is_root_;
    std::uint8_t peak_level_ = 0;  ///< Since a fall was last told.
    bool bare_ = false;
    Advert advert_;
    int frames_ = 0;
    double needless_share_ = 0;  ///< Of those, the ones whose senders have no use for the state.
    double frames_per_s_ = 0;
    std::size_t queue_steps_ = 0;
    Instant updated_at_;
    Instant news_until_;
    Instant refused_until_ = Instant::min();
    bool with_pulse_ = true;
};

}  // namespace punctual::mesh::old
