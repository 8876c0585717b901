#pragma once

#include "punctual/mesh/frame/objection.hpp"
#include "punctual/mesh/old/frame/packet.hpp"

namespace punctual::mesh::old {

struct ChildGrant {
    Address child{};
    Grant grant;

    bool operator==(const ChildGrant&) const = default;
};

/// What an acknowledgement with state says. It has room for one of the advert's pulse, a prospect, an answer,
/// an objection and a grant.
struct Ack {
    Advert advert;
    std::optional<Prospect> prospect;
    std::optional<Answer> answer;
    std::optional<Objection> objection;
    std::optional<ChildGrant> grant;

    bool operator==(const Ack&) const = default;
};

/// Without its tag. Of `second`, the sender's uptime, only the low two bits go.
AckBody encode(const Ack& ack, std::int64_t second);
/// Nothing if the body is malformed.
std::optional<Ack> decode_ack(ByteView body, std::int64_t& second);

}  // namespace punctual::mesh::old
