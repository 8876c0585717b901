#include "punctual/gateway/checkpoint_feed.hpp"

#include <algorithm>

#include "punctual/wire/checkpoint_digest.hpp"

namespace punctual {
namespace {

// A client that is a second behind is interrupted anyway. This leaves it time to ask a few gateways in turn.
constexpr Duration checkpoint_offer_life = 3s;

}  // namespace

std::shared_ptr<const CheckpointList> CheckpointList::of(const wire::Checkpoints& checkpoints) {
    CheckpointList list;
    encode_message<wire::ToController>(list.message, checkpoints);
    list.digest = wire::digest_of(checkpoints);
    return std::make_shared<const CheckpointList>(std::move(list));
}

void CheckpointFeed::restart(Instant now, const std::vector<List>& all) {
    interrupted_ = false;
    next_ = {.all = true};
    for (const List& list : all) add(now, list);
    offer();
}

void CheckpointFeed::push(const List& list) { outlet_.send_encoded(link_, list->message); }

void CheckpointFeed::add(Instant now, List list) {
    next_.digests.push_back(list->digest);
    offered_.push_front({next_.digests.back(), now, std::move(list)});
}

void CheckpointFeed::offer() {
    if (next_.all || !next_.digests.empty()) outlet_.send(link_, std::exchange(next_, {}));
}

bool CheckpointFeed::serve(const wire::CheckpointsWanted& wanted) {
    return std::ranges::all_of(wanted.digests, [this](wire::CheckpointDigest digest) {
        const auto found = std::ranges::find(offered_, digest, &Offered::digest);
        if (found == offered_.end()) return false;
        if (const List list = std::exchange(found->list, nullptr)) push(list);
        return true;
    });
}

void CheckpointFeed::drop_old_offers(Instant now) {
    while (!offered_.empty() && now > offered_.back().at + checkpoint_offer_life) offered_.pop_back();
}

}  // namespace punctual
