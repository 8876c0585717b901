#include "punctual/mesh/link/objections.hpp"

#include <algorithm>
#include <functional>
#include <utility>

namespace punctual::mesh {
namespace {

/// Long enough to see a single tag of the slowest flow that is merged.
constexpr Duration suspicion_time = 10s;
/// A relay that has been silent this long must not take up the acknowledgements of everyone else.
constexpr Duration longest_silence = 200ms;
constexpr std::size_t most_blamed = 64;

}  // namespace

std::optional<Objection> Objections::Suspect::next(Address relay) const {
    if (!warned) return Objection{relay};
    return named < blamed.size() ? std::optional(Objection{relay, blamed[named]}) : std::nullopt;
}

bool Objections::restore_tags(Instant now, MessageList& list) {
    Few<Tag, most_messages> tags;
    Tag rest = list.merged_tag;
    for (Message& message : list.messages) {
        if (!message.merged) continue;
        const std::optional<Tag> tag = judge_.expected_tag(message);
        // Two copies of a forgery would cancel.
        if (!tag || std::ranges::count(tags, *tag) > 0) return false;
        rest ^= message.tag = tags.emplace_back(*tag);
    }
    return tags.empty() || rest == 0 || try_other_keys(now, list.messages, rest);
}

bool Objections::try_other_keys(Instant now, Messages& messages, Tag rest) {
    Few<std::pair<Message*, Tag>, most_messages> changes;
    for (Message& message : messages) {
        const std::optional<Tag> other = message.merged ? judge_.other_tag(message) : std::nullopt;
        if (other) changes.emplace_back(&message, *other ^ message.tag);
    }
    for (std::size_t count = 1; count <= changes.size(); ++count) {
        Few<bool, most_messages> chosen(count, true);
        chosen.resize(changes.size());
        do {
            if (!judge_.may_guess(now)) return false;
            Tag sum = 0;
            for (std::size_t i = 0; i < changes.size(); ++i) sum ^= chosen[i] ? changes[i].second : 0;
            if (sum != rest) continue;
            for (std::size_t i = 0; i < changes.size(); ++i) changes[i].first->tag ^= chosen[i] ? changes[i].second : 0;
            return true;
        } while (std::prev_permutation(chosen.begin(), chosen.end()));
    }
    return false;
}

void Objections::part_tags(Instant now, std::size_t radio, Address relay, MessageList& list) {
    std::erase_if(suspects_, [&](const auto& entry) { return now > entry.second.until; });
    // A relay heeds only the acknowledgements of its messages.
    if (const auto found = suspects_.find(relay); found != suspects_.end() && !list.messages.empty()) {
        Suspect& suspect = found->second;
        suspect.heard_at = now;
        const auto told = loaded_.find(radio);
        if (told != loaded_.end() && told->second == suspect.next(relay) && std::exchange(suspect.warned, true))
            ++suspect.named;
    }
    if (restore_tags(now, list)) return;
    suspects_[relay] = {.until = now + suspicion_time, .heard_at = now};
    for (const Message& message : list.messages) {
        if (message.merged) drops_.on_drop(message.flow, DropReason::bad_tag);
    }
    Messages& messages = list.messages;
    messages.erase(std::remove_if(messages.begin(), messages.end(), std::mem_fn(&Message::merged)), messages.end());
}

void Objections::look_for_blame(Instant now, Address relay, const MessageList& list) {
    const auto found = suspects_.find(relay);
    if (found == suspects_.end() || now > found->second.until) return;
    std::vector<FlowId>& blamed = found->second.blamed;
    for (const Message& message : list.messages) {
        if (!message.may_merge() || blamed.size() == most_blamed) continue;
        if (std::ranges::count(blamed, message.flow) == 0 && judge_.expected_tag(message) != message.tag)
            blamed.push_back(message.flow);
    }
}

std::optional<Objection> Objections::load(Instant now, std::size_t radio, std::optional<Address> relay) {
    loaded_.erase(radio);
    for (const auto& [address, suspect] : suspects_) {
        const bool is_next = relay ? address == *relay : now - suspect.heard_at < longest_silence;
        if (const std::optional<Objection> objection = suspect.next(address); objection && is_next)
            return loaded_[radio] = *objection;
    }
    return std::nullopt;
}

}  // namespace punctual::mesh
