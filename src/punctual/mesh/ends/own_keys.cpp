#include "punctual/mesh/ends/own_keys.hpp"

#include <utility>

namespace punctual::mesh {
namespace {

/// A lost parcel delays a renewal by this much. Only devices without flows send them.
constexpr Duration showing_gap = 5s;
/// A command may be on its way, from a gateway that has learnt of the switch up to a second after another.
constexpr Duration former_life = 2 * longest_life;

}  // namespace

void OwnKeys::set(const KeyPair& keys) {
    keys_ = keys;
    is_used_ = false;
    review_at_ = keys.other ? Instant::min() : never;
    for (auto& [id, flow] : flows_) flow.key = MessageKey(keys.sealing, flow.name);
}

const MessageKey& OwnKeys::open(FlowId flow, const std::string& name) {
    return flows_.insert_or_assign(flow, Flow{name, MessageKey(keys_.sealing, name)}).first->second.key;
}

std::optional<MessageKey> OwnKeys::former(FlowId flow) const {
    return keys_.other ? std::optional(MessageKey(*keys_.other, flows_.at(flow).name)) : std::nullopt;
}

void OwnKeys::on_used_by_gateway(Instant now) {
    if (keys_.other && !std::exchange(is_used_, true)) review_at_ = now + former_life;
}

bool OwnKeys::review(Instant now) {
    if (now < review_at_) return false;
    if (is_used_) keys_.other.reset();
    review_at_ = is_used_ ? never : now + showing_gap;
    return !is_used_;
}

}  // namespace punctual::mesh
