#pragma once

#include <map>
#include <vector>

#include "punctual/core/drops.hpp"
#include "punctual/mesh/frame/message_list.hpp"
#include "punctual/mesh/frame/objection.hpp"

namespace punctual::mesh {

/// Knows the flows' keys and serials.
class TagJudge {
public:
    virtual ~TagJudge() = default;
    /// The tag that a reading would have with the serial that is likeliest. Nothing if there is no telling.
    virtual std::optional<Tag> expected_tag(const Message& reading) = 0;
    /// The same under the device's other key, while that is being renewed.
    virtual std::optional<Tag> other_tag(const Message& /*reading*/) { return std::nullopt; }
    /// Whether one more choice of keys may be tried on a merged tag. Each is a chance for a wrong one to fit.
    virtual bool may_guess(Instant /*now*/) { return false; }
};

/// A gateway's side of merged tags. It parts them, and keeps what its acknowledgements must tell the relays whose
/// tags did not fit: first to send single ones, and then which flows are to blame.
class Objections {
public:
    Objections(TagJudge& judge, DropSink& drops) : judge_(judge), drops_(drops) {}

    /// Gives the list's merged readings their own tags, or drops them all.
    void part_tags(Instant now, std::size_t radio, Address relay, MessageList& list);
    /// Call it once the list's messages have been taken in.
    void look_for_blame(Instant now, Address relay, const MessageList& list);
    /// What the radio must now be loaded with, for the relay that sends next, or with none, for whoever does.
    std::optional<Objection> load(Instant now, std::size_t radio, std::optional<Address> relay);

private:
    struct Suspect {
        Instant until;
        Instant heard_at;
        bool warned = false;
        std::vector<FlowId> blamed;
        std::size_t named = 0;  ///< Of those.

        [[nodiscard]] std::optional<Objection> next(Address relay) const;
    };

    bool restore_tags(Instant now, MessageList& list);
    /// Looks for the fewest merged messages whose other keys make up for `rest`, and gives them those tags.
    bool try_other_keys(Instant now, Messages& messages, Tag rest);

    TagJudge& judge_;
    DropSink& drops_;
    std::map<Address, Suspect> suspects_;
    std::map<std::size_t, Objection> loaded_;  ///< By radio.
};

}  // namespace punctual::mesh
