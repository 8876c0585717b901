#include "punctual/mesh/old/link/neighbours.hpp"

#include <algorithm>
#include <utility>

namespace punctual::mesh::old {
namespace {

constexpr double outage_weight = 14;
constexpr double dearest_link_hops = 6;
/// Below this chance, a link is bad for some other reason than ordinary load.
constexpr double worst_usual_free = 0.2;
constexpr double calm_free = 0.8;
constexpr double idle_handicap = 0.05;
constexpr Duration in_use_time = 3s;
constexpr double inward_gain = 0.25;
/// Frames within one fade say the same thing.
constexpr Duration inward_gap = 2s;
constexpr Duration newcomer_grace = 3s;
/// Each life starts its clock at a random time, so two lives are almost always further apart than this.
constexpr Duration most_drift = 10s;
/// As dear as three good hops, so that any known way is likely to be preferred.
constexpr float strangers_margin_db = 5;

double rank_through(const Neighbour& neighbour) {
    return neighbour.link.broken() ? 2.0 * no_rank : neighbour.advert.rank + rank_cost(neighbour.link);
}

/// Lower is worth more. `best` is the least rank through any neighbour.
double dispensability(Instant now, const Neighbour& neighbour, double best) {
    const double detour = rank_through(neighbour) - best;
    if ((detour <= 0 && best < no_rank) || neighbour.parent_until > now) return -3.0 * rank_per_hop;
    if (neighbour.way_out_until > now && neighbour.need != Need::best_way_down) return -1.0 * rank_per_hop;
    if (neighbour.way_down_until > now && !neighbour.link.broken()) {
        if (neighbour.need == Need::best_way_down) return -2.0 * rank_per_hop;
        return std::min<double>(detour, neighbour.need == Need::second_way_down ? 0 : rank_per_hop);
    }
    return detour;
}

}  // namespace

double unbounded_rank_cost(double outage) { return rank_per_hop * (1 + outage_weight * outage); }

double rank_cost(double outage) { return std::min(unbounded_rank_cost(outage), rank_per_hop * dearest_link_hops); }

double rank_cost(const LinkEstimate& link) {
    return rank_cost(link.outage() + std::max(0.0, worst_usual_free - link.free_chance()));
}

double hoped_rank_through(const Neighbour& neighbour) {
    return neighbour.advert.rank + rank_cost(neighbour.link.hoped_outage());
}

bool Neighbours::greet(Instant now, Address sender, const Packet& packet, Instant built_at, double margin_db, Need need,
                       bool way_out) {
    const Hello& hello = *packet.hello;
    std::optional<Neighbour> moved;
    if (const Neighbour* known = find(sender)) {
        // A restart may move the frame counter by any amount.
        const bool newer = hello.epoch == known->lifetime.epoch ? counter_after(packet.counter, known->hello_counter)
                                                                : epoch_after(hello.epoch, known->lifetime.epoch);
        // If the later life no longer answers, this may be no old beacon but a node whose boot counter has gone back.
        if (!newer && !known->link.broken()) return false;
        if (known->link.band().count() > 0 && !hello.channels[known->channel - first_channel]) moved = *known;
        // A stranger applies for a place again, with the claim that it had.
        if (known->stranger && known->way_down_until > now) need = Need::best_way_down;
        std::erase_if(strangers_, [&](const Neighbour& old) { return old.address == sender; });
        std::erase_if(entries_, [&](const Neighbour& old) {
            return old.address == sender && !hello.channels[old.channel - first_channel];
        });
    }
    const Lifetime lifetime = lifetime_in(hello, built_at);
    for (std::size_t bit = 0; bit < channel_count; ++bit) {
        const auto channel = static_cast<Channel>(first_channel + bit);
        if (!hello.channels[bit] || find(sender, channel) != nullptr) continue;
        if (packet.advert.rank == no_rank && need == Need::none) continue;
        admit(now, {.address = sender,
                    .channel = channel,
                    .need = need,
                    .advert = packet.advert,
                    .link = LinkEstimate(now, margin_db),
                    .way_out_until = way_out ? now + newcomer_grace : Instant::min(),
                    .inward_margin_db = static_cast<float>(margin_db),
                    .way_down_until = need == Need::none ? Instant::min() : now + newcomer_grace});
    }
    for_each(sender, [&](Neighbour& neighbour) {
        // What was learnt while it was off says nothing of the link.
        if (neighbour.link.broken() && neighbour.lifetime.epoch != hello.epoch)
            neighbour.link = LinkEstimate(now, margin_db);
        neighbour.lifetime = lifetime;
        neighbour.doubted = false;
        // What is known of the whole band holds wherever the neighbour listens.
        if (moved) {
            neighbour.link.band() = moved->link.band();
            neighbour.listens_out_until = moved->listens_out_until;
            neighbour.way_out_until = moved->way_out_until;
            neighbour.inward_margin_db = moved->inward_margin_db;
        }
        if (packet.advert.rank != no_rank && packet.offers.empty()) neighbour.way_out = hello.way_out;
        neighbour.root_channels = hello.root_channels;
        neighbour.hello_counter = packet.counter;
        if (neighbour.stranger) return;
        neighbour.inward_margin_db += static_cast<float>(inward_gain * (margin_db - neighbour.inward_margin_db));
        neighbour.link.give_another_chance();
    });
    return true;
}

bool Neighbours::on_fresh_hello(Address sender, const Packet& packet, Instant built_at) {
    const Lifetime lifetime = lifetime_in(*packet.hello, built_at);
    const Neighbour* known = find(sender);
    if (known == nullptr || epoch_after(lifetime.epoch, known->lifetime.epoch)) return false;
    if (lifetime.epoch == known->lifetime.epoch && abs(lifetime.began - known->lifetime.began) <= most_drift)
        return false;
    for_each(sender, [&](Neighbour& neighbour) {
        neighbour.lifetime = lifetime;
        neighbour.hello_counter = packet.counter - 1;
    });
    return true;
}

void Neighbours::on_time(Address sender, const Packet& packet, Instant built_at) {
    for_each(sender, [&](Neighbour& neighbour) {
        if (packet.hello->epoch != neighbour.lifetime.epoch || !counter_after(packet.counter, neighbour.hello_counter))
            return;
        neighbour.lifetime = lifetime_in(*packet.hello, built_at);
        neighbour.hello_counter = packet.counter;
    });
}

void Neighbours::on_heard(Instant now, Address sender, double margin_db) {
    for_each(sender, [&](Neighbour& neighbour) {
        if (neighbour.stranger || neighbour.measured_at > now - inward_gap) return;
        neighbour.measured_at = now;
        neighbour.inward_margin_db += static_cast<float>(inward_gain * (margin_db - neighbour.inward_margin_db));
    });
}

void Neighbours::admit(Instant now, const Neighbour& newcomer) {
    if (entries_.size() < capacity_) {
        entries_.push_back(newcomer);
        return;
    }
    double best = rank_through(newcomer);
    for (const Neighbour& neighbour : entries_) best = std::min(best, rank_through(neighbour));
    // A fault may end unannounced, so the best link that it broke keeps its place, and is tried now and then.
    const Neighbour& missed = *std::ranges::min_element(entries_, {}, [](const Neighbour& neighbour) {
        return neighbour.link.broken() ? hoped_rank_through(neighbour) : no_rank;
    });
    const bool keeps_place = missed.link.broken() && hoped_rank_through(missed) < best && best < no_rank;
    const auto score = [&](const Neighbour& neighbour) {
        return keeps_place && &neighbour == &missed ? -1.0 * rank_per_hop : dispensability(now, neighbour, best);
    };
    Neighbour& worst = *std::ranges::max_element(entries_, {}, score);
    // What has been learnt about a link is worth half a hop.
    turn_away(now, score(newcomer) + rank_per_hop / 2.0 < score(worst) ? std::exchange(worst, newcomer) : newcomer);
}

void Neighbours::turn_away(Instant now, Neighbour neighbour) {
    if (neighbour.need != Need::best_way_down || neighbour.way_down_until <= now) return;
    std::erase_if(strangers_, [&](const Neighbour& old) { return old.way_down_until <= now; });
    if (strangers_.size() >= most_strangers_) return;
    neighbour.stranger = true;
    neighbour.link = LinkEstimate(now, strangers_margin_db);
    neighbour.inward_margin_db = strangers_margin_db;
    // Doubling would take it past its limit.
    if (2 * strangers_.size() > most_strangers_) strangers_.reserve(most_strangers_);
    strangers_.push_back(neighbour);
}

void Neighbours::forgive_idle_links(Instant now) {
    double best_in_use = 0;
    for (const Neighbour& neighbour : entries_) {
        if (now - neighbour.link.tried_at() < in_use_time)
            best_in_use = std::max(best_in_use, neighbour.link.free_chance());
    }
    if (best_in_use < calm_free) return;
    for (Neighbour& neighbour : entries_) neighbour.link.forgive(now, best_in_use - idle_handicap);
}

Neighbour* Neighbours::likeliest(Instant now, Address address) {
    Neighbour* best = nullptr;
    for_each(address, [&](Neighbour& radio) {
        if (best == nullptr || radio.link.chance(now) > best->link.chance(now)) best = &radio;
    });
    return best;
}

Neighbour* Neighbours::find(Address address, std::optional<Channel> channel) {
    for (std::vector<Neighbour>* list : {&entries_, &strangers_}) {
        const auto found = std::ranges::find_if(*list, [&](const Neighbour& neighbour) {
            return neighbour.address == address && neighbour.channel == channel.value_or(neighbour.channel);
        });
        if (found != list->end()) return &*found;
    }
    return nullptr;
}

}  // namespace punctual::mesh::old
