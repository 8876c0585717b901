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

/// The chance that an interferer drowns a signal.
float drowns(float interferer_dbm, float signal_dbm) {
    return normal_cdf((interferer_dbm + usual::capture_db - signal_dbm) / rivalry_deviation_db);
}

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
          turn_(all_.sizes_.timing.ticks_for(all_.sizes_.timing.turn)),
          guard_(all_.sizes_.timing.ticks_for(all_.sizes_.timing.guard)),
          ack_(all_.sizes_.timing.ticks_for(all_.sizes_.timing.ack_time(0))) {
        for (const ChannelIndex channel : all_.model_.band()) signal_dbm_[channel] -= cuts_db_[channel];
        costs_.risk.fill({});
        costs_.total.fill({});
    }

    void meet(const Placed& other) {
        const Exchange& theirs = other.exchange;
        if (theirs.from == mine_.from || theirs.from == mine_.to || theirs.to == mine_.from || theirs.to == mine_.to)
            return share_radio(other);
        share_air(other, other.channel, 0);
        if (other.channel > 0) share_air(other, other.channel - 1, usual::adjacent_channel_loss_db);
        if (other.channel + 1U < PerChannel{}.size())
            share_air(other, other.channel + 1, usual::adjacent_channel_loss_db);
    }

    void finish() {
        for (int tick = 1; tick < cycle_ticks; ++tick) {
            for (std::size_t channel = 0; channel < PerChannel{}.size(); ++channel) {
                costs_.risk[tick][channel] += costs_.risk[tick - 1][channel];
                costs_.total[tick][channel] += costs_.total[tick - 1][channel];
            }
        }
    }

private:
    /// From the start of an exchange's slot until its radios are free again.
    [[nodiscard]] int span(const Exchange& exchange) const { return 2 * turn_ + guard_ + exchange.frame_ticks + ack_; }

    /// For the starts from `first` to `last`: the chances that this exchange fails, and that the other does.
    /// `delayed` is a cost to this one that is no failure.
    void add(const Placed& other, ChannelIndex channel, int first, int last, float suffered, float caused,
             float delayed = 0) {
        const float risk = other.exchange.use * suffered;
        const float total = risk + other.exchange.use * (delayed + caused * other.exchange.weight / mine_.weight);
        if (total < 1e-4F) return;
        const auto step = [&](int tick, float sign) {
            costs_.risk[tick][channel] += sign * risk;
            costs_.total[tick][channel] += sign * total;
        };
        const int begin = in_cycle(other.start + first);
        const int end = begin + last - first + 1;
        step(begin, 1);
        if (end >= cycle_ticks) step(0, 1);
        step(in_cycle(end), -1);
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
        for (const ChannelIndex channel : all_.model_.band()) {
            if (theirs.from == mine_.from) {
                add(other, channel, 1, span(theirs) - 1, 0, 0, own_slot_weight);
                add(other, channel, 1 - span(mine_), 0, 0, own_slot_weight);
                continue;
            }
            if (channel == other.channel) {
                add(other, channel, 1 - span(mine_), span(theirs) - 1, 1, 1);
                continue;
            }
            add(other, channel, 1, span(theirs) - 1, i_interrupt ? 0 : 1, i_interrupt ? 1 : 0);
            add(other, channel, 1 - span(mine_), 0, it_interrupts ? 1 : 0, it_interrupts ? 0 : 1);
        }
    }

    void share_air(const Placed& other, ChannelIndex channel, float loss_db) {
        const Exchange& theirs = other.exchange;
        const auto strength = [&](const Path* path) { return path->signal_dbm[other.channel] - loss_db; };
        const float between_senders = strength(all_.to_sender_[theirs.from]);
        const float between_receivers = strength(all_.to_receiver_[theirs.to]);
        const float their_sender_here = strength(all_.to_receiver_[theirs.from]);
        const float my_sender_there = strength(all_.to_sender_[theirs.to]);
        const float noise_dbm = all_.model_[mine_.to].noise_dbm[channel];
        if (std::max({between_senders, between_receivers, their_sender_here, my_sender_there}) <
            noise_dbm - harmless_db)
            return;

        const auto hits_me = [&](float dbm) { return drowns(dbm - other.power_cut_db, signal_dbm_[channel]); };
        const auto hits_them = [&](float dbm) { return drowns(dbm - cuts_db_[channel], other.signal_dbm); };
        const int my_ack = mine_.frame_ticks + turn_;
        const int their_ack = theirs.frame_ticks + turn_;
        add(other, channel, -mine_.frame_ticks, theirs.frame_ticks, hits_me(their_sender_here),
            hits_them(my_sender_there));
        // A node acknowledges at the power that its weakest sender needs, which is mostly all that it has.
        add(other, channel, their_ack - mine_.frame_ticks, their_ack + ack_,
            drowns(between_receivers, signal_dbm_[channel]), ack_weight * hits_them(between_senders));
        add(other, channel, -my_ack - ack_, theirs.frame_ticks - my_ack, ack_weight * hits_me(between_senders),
            drowns(between_receivers, other.signal_dbm));
        if (channel != other.channel) return;

        // A receiver locks onto the first frame that begins in its window, however weak.
        const auto audible = [&](float dbm) { return normal_cdf((dbm - noise_dbm - 1) / (usual::fading_db + 1)); };
        add(other, channel, 0, guard_ + 1, stolen_window_share * audible(their_sender_here - other.power_cut_db), 0);
        add(other, channel, -guard_ - 1, 0, 0, stolen_window_share * audible(my_sender_there - cuts_db_[channel]));
        add(other, channel, their_ack - guard_, their_ack + ack_,
            stolen_by_ack_share * audible(between_receivers - other.power_cut_db), 0);
        add(other, channel, -my_ack - ack_, guard_ - my_ack, 0,
            stolen_by_ack_share * audible(between_receivers - cuts_db_[channel]));
    }

    const Collisions& all_;
    const Exchange& mine_;
    CollisionCosts& costs_;
    PerChannel cuts_db_;
    PerChannel signal_dbm_;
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
      to_sender_(model.size(), &model.silence()),
      to_receiver_(model.size(), &model.silence()) {
    work_.add(earshot_.steps(), 5ns);
}

Collisions::Id Collisions::add(const Exchange& exchange, int start, ChannelIndex channel) {
    const auto id = static_cast<Id>(placed_.size());
    const float cut_db = model_.power_cuts_db(exchange.from, exchange.to, exchange.direction)[channel];
    placed_.push_back(
        {exchange, start, channel, cut_db, model_.path(exchange.from, exchange.to).signal_dbm[channel] - cut_db});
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
    // Each end is the other's neighbour, so their own exchanges are met too.
    for (const auto* neighbours : {&near_sender, &near_receiver}) {
        for (const auto neighbour : *neighbours) {
            for (const Id id : at_radio_[neighbour.radio]) {
                if (std::exchange(placed_[id].last_assessment, assessments_) == assessments_) continue;
                assessment.meet(placed_[id]);
                ++met;
            }
        }
    }
    assessment.finish();
    work_.add(1, 10us);
    work_.add(met, 200ns);

    for (const auto neighbour : near_sender) to_sender_[neighbour.radio] = &model_.silence();
    for (const auto neighbour : near_receiver) to_receiver_[neighbour.radio] = &model_.silence();
}

}  // namespace punctual::mesh::scheduler
