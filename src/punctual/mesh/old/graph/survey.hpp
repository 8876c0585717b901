#pragma once

#include "punctual/core/random.hpp"
#include "punctual/mesh/old/link/radios.hpp"

namespace punctual::mesh::old {

/// The slow cost of a link with this mean over the band, in ranks, if appointments have their pick of its channels.
double band_cost(double margin_db);
/// The same for the link to this neighbour. Until a weak one has been surveyed, it is taken to be weaker still.
double band_cost(const Neighbour& neighbour);

/// Measures weak links over the whole band. Most that are heard faintly were lucky in their channel and their moment,
/// and would draw a whole cluster onto a way that fails. Each probe of a survey is a visit, which names the channel on
/// which the neighbour is to wait for the next.
class Survey {
public:
    struct Probe {
        Neighbour* to = nullptr;
        Channel channel = 0;
        Visit visit;
    };

    Survey(Neighbours& neighbours, std::vector<Channel> band, Random& random)
        : neighbours_(neighbours), band_(std::move(band)), random_(random) {}

    /// The node would use this link if it were sound. If it `depends` on it, the neighbour is also kept listening out.
    /// Call this each second while that is so.
    void want(Instant now, Neighbour& neighbour, bool depends);
    /// The best parent is asked to listen out if the link is faded on its own channel for over this share of the time.
    void rescue(Instant now, double outage);
    [[nodiscard]] Instant due() const { return meeting_ ? meeting_->from : due_; }
    /// Whether a neighbour is waiting.
    [[nodiscard]] bool is_urgent() const { return meeting_.has_value(); }
    std::optional<Probe> take(Instant now);
    /// True if the try was a probe, and says nothing new of the neighbour's own channel.
    bool on_try(Instant now, const Try& ended);

private:
    void visit(Instant now, Neighbour& neighbour, bool depends);
    struct Meeting {
        Address with{};
        Channel channel = 0;
        Instant from;
    };

    Neighbour* next_to_visit(Instant now);
    [[nodiscard]] Channel channel_after(const Neighbour& neighbour) const;

    Neighbours& neighbours_;
    std::vector<Channel> band_;
    Random& random_;
    Instant due_ = never;
    std::optional<Meeting> meeting_;
    // Of the probe that is under way.
    std::optional<Meeting> kept_;
    std::optional<Visit> visit_;
};

}  // namespace punctual::mesh::old
