#include "punctual/mesh/scheduler/collisions.hpp"

#include <algorithm>
#include <numbers>
#include <utility>

namespace punctual::mesh::scheduler {
namespace {

/// Exchanges that are rarer than this, such as those of rescue links, are not worth avoiding.
constexpr float least_use = 0.002F;
/// A lost acknowledgement costs a repeat, but its messages are on their way.
constexpr float ack_weight = 0.6F;
/// A sender with two slots at once picks one, which loses no frame.
constexpr float own_slot_weight = 0.2F;
/// How often an audible frame that is planned to begin in a window does so before the wanted one.
constexpr float stolen_window_share = 0.6F;
/// Likewise for a foreign acknowledgement, which has to begin within a much shorter time.
constexpr float stolen_by_ack_share = 0.2F;
/// Two signals fade independently.
constexpr float rivalry_deviation_db = usual::fading_db * std::numbers::sqrt2_v<float>;
/// A signal this far under the noise harms nothing.
constexpr float harmless_db = 8;

/// A smaller cost is left out.
constexpr float least_cost = 1e-4F;

}  // namespace

/// Adds up one exchange's costs. Until `finish`, each tick holds the difference from the tick before.
class Collisions::Assessment {
public:
    Assessment(const Collisions& collisions, const Exchange& exchange, CollisionCosts& costs)
        : all_(collisions),
          mine_(exchange),
          costs_(costs),
          cuts_db_(all_.model_.power_cuts_db(exchange.from, exchange.to, exchange.direction)),
          signal_dbm_(all_.model_.path(exchange.from, exchange.to).signal_dbm),
          noise_dbm_(all_.model_[exchange.to].noise_dbm),
          turn_(all_.sizes_.timing.ticks_for(all_.sizes_.timing.turn)),
          guard_(all_.sizes_.timing.ticks_for(all_.sizes_.timing.guard)),
          ack_(all_.sizes_.timing.ticks_for(all_.sizes_.timing.ack_time(0))) {
        for (const ChannelIndex channel : all_.model_.band()) {
            signal_dbm_[channel] -= cuts_db_[channel];
            in_band_[channel] = 1;
        }
        costs_.risk.fill({});
        costs_.total.fill({});
    }

    void meet(const Placed& other) {
        const Exchange& theirs = other.exchange;
        if (theirs.from == mine_.from || theirs.from == mine_.to || theirs.to == mine_.from || theirs.to == mine_.to)
            return share_radio(other);
        const auto strength = [&](const Path* path) { return path->signal_dbm[other.channel]; };
        const Strengths strengths{strength(all_.to_sender_[theirs.from]), strength(all_.to_receiver_[theirs.to]),
                                  strength(all_.to_receiver_[theirs.from]), strength(all_.to_sender_[theirs.to])};
        const float loudest_dbm = std::max({strengths.between_senders, strengths.between_receivers,
                                            strengths.their_sender_here, strengths.my_sender_there});
        const auto try_adjacent = [&](ChannelIndex channel) {
            constexpr float loss_db = usual::adjacent_channel_loss_db;
            if (loudest_dbm - loss_db >= noise_dbm_[channel] - harmless_db)
                add_drowning(other, channel, strengths, loss_db);
        };
        if (loudest_dbm >= noise_dbm_[other.channel] - harmless_db) {
            add_drowning(other, other.channel, strengths, 0);
            add_locks(other, strengths);
        }
        if (other.channel > 0) try_adjacent(other.channel - 1);
        if (other.channel + 1U < PerChannel{}.size()) try_adjacent(other.channel + 1);
    }

    void finish() {
        add_listed();
        for (int tick = 1; tick < cycle_ticks; ++tick) {
            for (std::size_t channel = 0; channel < PerChannel{}.size(); ++channel) {
                costs_.risk[tick][channel] += costs_.risk[tick - 1][channel];
                costs_.total[tick][channel] += costs_.total[tick - 1][channel];
            }
        }
    }

private:
    /// A cost for the starts from `first` to `last`.
    struct Harm {
        int first = 0;
        int last = 0;
        float risk = 0;
        float total = 0;
        ChannelIndex channel = 0;
    };
    /// In dBm, at full power.
    struct Strengths {
        float between_senders = 0;
        float between_receivers = 0;
        float their_sender_here = 0;
        float my_sender_there = 0;
    };

    /// From the start of an exchange's slot until its radios are free again.
    [[nodiscard]] int span(const Exchange& exchange) const { return 2 * turn_ + guard_ + exchange.frame_ticks + ack_; }

    /// Calls `step(tick, sign)` where a cost rises and falls that holds for the starts from `first` to `last`.
    static void for_each_edge(int first, int last, const auto& step) {
        // No exchange is as long as a cycle.
        const auto wrapped = [](int tick) {
            return tick + (tick < 0 ? cycle_ticks : 0) - (tick >= cycle_ticks ? cycle_ticks : 0);
        };
        const int begin = wrapped(first);
        const int end = begin + last - first + 1;
        step(begin, 1);
        if (end >= cycle_ticks) step(0, 1);
        step(wrapped(end), -1);
    }

    /// The risk and the total cost, from the chances that this exchange fails and that the other does. `delayed` is a
    /// cost to this one that is no failure.
    template <class Chances>
    [[nodiscard]] std::pair<Chances, Chances> costs_of(const Exchange& theirs, Chances suffered, Chances caused,
                                                       float delayed = 0) const {
        const Chances risk = theirs.use * suffered;
        return {risk, risk + theirs.use * (delayed + caused * theirs.weight / mine_.weight)};
    }

    /// Adds one kind of harm on several channels, for which `where` has a 1.
    void add(const Placed& other, const PerChannel& where, int first, int last, float suffered, float caused,
             float delayed = 0) {
        const std::pair costs = costs_of(other.exchange, suffered, caused, delayed);
        if (costs.second < least_cost) return;
        for_each_edge(other.start + first, other.start + last, [&, where](int tick, float sign) {
            for (std::size_t channel = 0; channel < where.size(); ++channel) {
                costs_.risk[tick][channel] += where[channel] * (sign * costs.first);
                costs_.total[tick][channel] += where[channel] * (sign * costs.second);
            }
        });
    }

    /// Adds four kinds of harm on one channel.
    void add(const Placed& other, ChannelIndex channel, FourInts first, FourInts last, Four suffered, Four caused) {
        const std::pair costs = costs_of(other.exchange, suffered, caused);
        // Which kinds count can't be guessed, so they are listed without a branch and added later.
        for (int kind = 0; kind < 4; ++kind) {
            harms_[listed_] = {other.start + first[kind], other.start + last[kind], costs.first[kind],
                               costs.second[kind], channel};
            listed_ += costs.second[kind] >= least_cost ? 1 : 0;
        }
        if (listed_ + 4 > harms_.size()) add_listed();
    }

    void add_listed() {
        for (const Harm& harm : std::span(harms_).first(std::exchange(listed_, 0))) {
            for_each_edge(harm.first, harm.last, [&, harm](int tick, float sign) {
                costs_.risk[tick][harm.channel] += sign * harm.risk;
                costs_.total[tick][harm.channel] += sign * harm.total;
            });
        }
    }

    /// The later of two frames to one radio is lost. A radio that sends loses what it was to hear. On one channel,
    /// both frames are lost.
    void share_radio(const Placed& other) {
        const Exchange& theirs = other.exchange;
        const bool i_interrupt = theirs.to == mine_.from;
        const bool it_interrupts = theirs.from == mine_.to;
        // A relay passes a command on as soon as it has come, and its sender waits for that.
        const bool both_go_down = mine_.direction == Direction::down && theirs.direction == Direction::down;
        if (both_go_down && (i_interrupt || it_interrupts)) return;
        add_listed();
        if (theirs.from == mine_.from) {
            add(other, in_band_, 1, span(theirs) - 1, 0, 0, own_slot_weight);
            return add(other, in_band_, 1 - span(mine_), 0, 0, own_slot_weight);
        }
        PerChannel elsewhere = in_band_;
        PerChannel same{};
        std::swap(elsewhere[other.channel], same[other.channel]);
        add(other, same, 1 - span(mine_), span(theirs) - 1, 1, 1);
        add(other, elsewhere, 1, span(theirs) - 1, i_interrupt ? 0 : 1, i_interrupt ? 1 : 0);
        add(other, elsewhere, 1 - span(mine_), 0, it_interrupts ? 1 : 0, it_interrupts ? 0 : 1);
    }

    /// From the first bit of an exchange's frame to that of its acknowledgement.
    [[nodiscard]] int until_ack(const Exchange& exchange) const { return exchange.frame_ticks + turn_; }

    /// The three kinds are that the frames overlap, my frame and their acknowledgement, and the reverse.
    void add_drowning(const Placed& other, ChannelIndex channel, const Strengths& strengths, float loss_db) {
        const auto [between_senders, between_receivers, their_sender_here, my_sender_there] = strengths;
        const auto drowns = [&](Four interferer_dbm, Four cut_db, float signal_dbm) {
            return cdf_((interferer_dbm - loss_db - cut_db + usual::capture_db - signal_dbm) / rivalry_deviation_db);
        };
        // A node acknowledges at the power that its weakest sender needs, which is mostly all that it has.
        const Four hits_me = drowns(Four{their_sender_here, between_receivers, between_senders},
                                    Four{other.power_cut_db, 0, other.power_cut_db}, signal_dbm_[channel]);
        const Four hits_them = drowns(Four{my_sender_there, between_senders, between_receivers},
                                      Four{cuts_db_[channel], cuts_db_[channel], 0}, other.signal_dbm);
        const int my_frame = mine_.frame_ticks;
        const int their_frame = other.exchange.frame_ticks;
        const int my_ack = until_ack(mine_);
        const int their_ack = until_ack(other.exchange);
        add(other, channel, FourInts{-my_frame, their_ack - my_frame, -my_ack - ack_},
            FourInts{their_frame, their_ack + ack_, their_frame - my_ack}, Four{1, 1, ack_weight} * hits_me,
            Four{1, ack_weight, 1} * hits_them);
    }

    /// A receiver locks onto the first frame that begins in its window, however weak. The four kinds are that their
    /// frame takes my window, the reverse, and the same two for an acknowledgement.
    void add_locks(const Placed& other, const Strengths& strengths) {
        const ChannelIndex channel = other.channel;
        const Four dbm = Four{strengths.their_sender_here, strengths.my_sender_there, strengths.between_receivers,
                              strengths.between_receivers} -
                         Four{other.power_cut_db, cuts_db_[channel], other.power_cut_db, cuts_db_[channel]};
        const Four audible = cdf_((dbm - noise_dbm_[channel] - 1) / (usual::fading_db + 1));
        const int my_ack = until_ack(mine_);
        const int their_ack = until_ack(other.exchange);
        add(other, channel, FourInts{0, -guard_ - 1, their_ack - guard_, -my_ack - ack_},
            FourInts{guard_ + 1, 0, their_ack + ack_, guard_ - my_ack},
            Four{stolen_window_share, 0, stolen_by_ack_share, 0} * audible,
            Four{0, stolen_window_share, 0, stolen_by_ack_share} * audible);
    }

    const NormalCdf& cdf_ = NormalCdf::shared();
    const Collisions& all_;
    const Exchange& mine_;
    CollisionCosts& costs_;
    PerChannel cuts_db_;
    PerChannel signal_dbm_;
    PerChannel noise_dbm_;
    PerChannel in_band_{};  ///< 1 or 0.
    std::array<Harm, 128> harms_;
    std::size_t listed_ = 0;
    int turn_;
    int guard_;
    int ack_;
};

Collisions::Collisions(const LinkModel& model, const SlotSizes& sizes, Work& work)
    : model_(model),
      earshot_(model),
      sizes_(sizes),
      work_(work),
      at_radio_(model.size()),
      visited_(model.size()),
      to_sender_(model.size(), &model.silence()),
      to_receiver_(model.size(), &model.silence()) {
    work_.add(earshot_.steps(), 5ns);
}

Collisions::Id Collisions::add(const Exchange& exchange, int start, ChannelIndex channel) {
    const auto id = static_cast<Id>(placed_.size());
    const float cut_db = model_.power_cuts_db(exchange.from, exchange.to, exchange.direction)[channel];
    placed_.push_back({exchange, in_cycle(start), channel, cut_db,
                       model_.path(exchange.from, exchange.to).signal_dbm[channel] - cut_db});
    if (exchange.use * exchange.weight >= least_use) {
        at_radio_[exchange.from].push_back(id);
        at_radio_[exchange.to].push_back(id);
    }
    return id;
}

void Collisions::remove(Id id) {
    std::erase(at_radio_[placed_[id].exchange.from], id);
    std::erase(at_radio_[placed_[id].exchange.to], id);
}

void Collisions::assess(const Exchange& exchange, CollisionCosts& costs) {
    const auto& near_sender = earshot_[exchange.from];
    const auto& near_receiver = earshot_[exchange.to];
    for (const auto neighbour : near_sender) to_sender_[neighbour.radio] = neighbour.path;
    for (const auto neighbour : near_receiver) to_receiver_[neighbour.radio] = neighbour.path;

    Assessment assessment(*this, exchange, costs);
    ++assessments_;
    std::size_t met = 0;
    met_.resize(placed_.size() + 1);
    // Each end is the other's neighbour, so their own exchanges are met too.
    for (const auto* neighbours : {&near_sender, &near_receiver}) {
        for (const auto neighbour : *neighbours) {
            if (std::exchange(visited_[neighbour.radio], assessments_) == assessments_) continue;
            for (const Id id : at_radio_[neighbour.radio]) {
                met_[met] = id;
                met += std::exchange(placed_[id].last_assessment, assessments_) != assessments_ ? 1 : 0;
            }
        }
    }
    for (const Id id : std::span(met_).first(met)) assessment.meet(placed_[id]);
    assessment.finish();
    work_.add(1, 10us);
    work_.add(met, 200ns);

    for (const auto neighbour : near_sender) to_sender_[neighbour.radio] = &model_.silence();
    for (const auto neighbour : near_receiver) to_receiver_[neighbour.radio] = &model_.silence();
}

}  // namespace punctual::mesh::scheduler
