#pragma once

#include "punctual/mesh/old/link/radios.hpp"

namespace punctual::mesh::old {

/// Makes sure that a node can hear the neighbours that take its messages. Their acknowledgements come on their own
/// channels, but grants and the beacons that keep its clock right come on the node's, where the link may be dead.
/// So a node that has never heard one there, or not for long, asks it for beacons, and moves to its channel if few of
/// them come. One that is sent commands moves only for its parent: they come on the channel that it would leave.
class EarCheck {
public:
    EarCheck(Neighbours& neighbours, double clock_ppm);

    /// A frame has come on the node's own channel.
    void on_heard(Instant now, Address sender, Channel own, bool faint);
    /// Gives the channel to move to, if it is time for that.
    std::optional<Channel> on_try(Instant now, const Try& ended, Channel own, const Neighbour* parent);

    [[nodiscard]] Instant due() const { return due_; }
    /// Whom to ask for a beacon now. Its try must be the next to end.
    Neighbour* take(Instant now);

private:
    [[nodiscard]] bool wants_word(Instant now, const Neighbour::Word& word) const;
    [[nodiscard]] bool is_sent_commands(Instant now) const;

    Neighbours& neighbours_;
    Duration patience_if_heard_;
    Duration patience_;  ///< With a neighbour that has not been heard on this channel.
    Address to_{};
    Instant due_ = never;
    Instant rests_until_ = Instant::min();
    bool under_way_ = false;
};

}  // namespace punctual::mesh::old
