#include "punctual/core/drops.hpp"

#include <array>

namespace punctual {

std::string_view name(DropReason reason) {
    static constexpr std::array names{
        "no_route",       "no_bound_fits", "expired_in_mesh",   "queue_full",
        "shed",           "over_rate",     "bad_tag",           "duplicate",
        "fenced",         "out_of_order",  "sent_before_start", "expired_at_gateway",
        "not_replicated", "no_gateway",    "late_at_handover",  "bad_value",
    };
    static_assert(names.size() == number(DropReason::count));
    return names.at(number(reason));
}

}  // namespace punctual
