#pragma once

#include <cstdint>
#include <string_view>

#include "punctual/core/ids.hpp"

namespace punctual {

/// Why a node let go of a message without passing it on.
enum class DropReason : std::uint8_t {
    no_route,
    no_bound_fits,
    expired_in_mesh,
    queue_full,
    shed,
    over_rate,
    bad_tag,
    duplicate,
    fenced,
    out_of_order,
    sent_before_start,
    expired_at_gateway,
    not_replicated,
    no_gateway,
    late_at_handover,
    bad_value,
    count
};

std::string_view name(DropReason reason);

/// Is told of every drop. Another copy of the message may still arrive.
class DropSink {
public:
    virtual ~DropSink() = default;
    virtual void on_drop(FlowId flow, DropReason reason) = 0;
};

}  // namespace punctual
