#pragma once

#include <functional>
#include <vector>

#include "punctual/core/fading_rate.hpp"
#include "punctual/core/hot_memory.hpp"
#include "punctual/mesh/access/shared_radios.hpp"
#include "punctual/mesh/access/slot_clock.hpp"
#include "punctual/mesh/link/link_state.hpp"
#include "punctual/mesh/link/repeats.hpp"

namespace punctual::mesh {

/// One cycle in `every`, in which all of a node's senders leave room for its news.
constexpr bool is_news_cycle(Address receiver, Cycle cycle, int every = cycles_per_long_ack) {
    return (cycle + number(receiver)) % every == 0;
}

/// A sender's guess whether a frame that begins then gets a long acknowledgement. It can't foresee urgent news.
bool may_answer_with_news(const SlotClock& clock, const LinkState& link, Instant first_bit);

/// Keeps each radio loaded with its acknowledgement.
///
/// A long one has news, and its tag shows that this node is awake and has not restarted. It takes 0.5 ms more of the
/// air. So a radio gives one only now and then. While its appointments are busy or flows are shed, it gives them in
/// its news cycles.
class Acknowledger {
public:
    struct Word {
        decltype(News::topic) topic;
        bool urgent = false;  ///< It goes even where no sender has left room.
    };
    using Ask = std::function<Word(Instant now, std::size_t radio)>;

    Acknowledger(Address self, bool is_gateway, SharedRadios& radios, const SlotClock& clock, const HopGuard& guard,
                 Ask ask);

    void set_power(float dbm);
    /// Where a frame came. A full appointment has no room for a long acknowledgement.
    enum class Room : std::uint8_t { window, appointment, full_appointment };
    void on_messages(Instant now, std::size_t radio, Room room);
    /// Whether the acknowledgement that the radio has loaded has news.
    [[nodiscard]] bool is_long(std::size_t radio) const { return states_.at(radio).is_long; }
    /// A frame has failed its tag. Its sender may not know that this node has restarted.
    void on_refused(Instant now, std::size_t radio);
    /// A frame has passed its tag, and may have shown that some before it were lost after their acknowledgement.
    void on_accepted(Instant now, std::size_t radio, Address sender, const HopGuard::Opened& frame);
    /// The news or the key has changed in a way that can't wait.
    void refresh();
    void refresh(std::size_t radio) { due_ = states_.at(radio).due = Instant::min(); }
    /// Of the node's way up. A change is passed on at once.
    void set_level(Instant now, FlowRank level);
    /// Leaves the radios with bare acknowledgements, for whoever has them next.
    void stop();

    void run(Instant now);
    [[nodiscard]] Instant next_wakeup() const { return due_; }

    void list_hot_memory(HotMemory& hot) const { hot.add_items(states_); }

private:
    struct State {
        FadingRate frames;
        Instant refused_until = Instant::min();
        Instant bare_until = Instant::min();
        Instant due = Instant::min();
        bool is_long = true;
        std::optional<FrameGap> gap;  ///< The one that is loaded.
    };

    [[nodiscard]] bool is_busy(Instant now, const State& state) const;
    void lengthen(Instant now, std::size_t radio);
    void load(Instant now, std::size_t radio);

    Address self_;
    bool is_gateway_;
    SharedRadios& radios_;
    const SlotClock& clock_;
    const HopGuard& guard_;
    Ask ask_;
    std::vector<State> states_;
    OwedGaps gaps_;
    FlowRank level_ = last_rank;
    Instant tells_level_until_ = Instant::min();
    double damaged_share_ = 0;
    float repeated_share_ = 0;
    float frames_remembered_ = 0;  ///< For that share.
    Instant refused_at_ = Instant::min();
    int wary_frames_left_ = 0;
    float power_dbm_ = 0;
    Instant due_ = Instant::min();
};

}  // namespace punctual::mesh
