#pragma once

#include <optional>
#include <vector>

#include "punctual/core/grant.hpp"
#include "punctual/mesh/frame/message.hpp"

namespace punctual::mesh {

/// A source that has not heard its grant for this long goes back to the default. Two renewals fit in it.
inline constexpr Duration grant_life = 150s;

/// Decides when a gateway sends a sensor its grant. That is always in answer to a message of the flow, which has just
/// marked the way back. No answer confirms a grant, so a new one is sent twice.
class GrantIssuer {
public:
    void set(const Grant& grant);
    [[nodiscard]] Grant grant(FlowId flow) const;
    /// The grant to send, if one is due. `message` came from a sensor, whose serials have reached `latest`.
    std::optional<Grant> on_message(Instant now, const Message& message, Serial latest);

private:
    struct Entry {
        Grant grant;
        Instant sent_at = Instant::min();
        Instant due = never;
        Serial block = 0;
        bool repeat = false;
    };

    std::vector<Entry> entries_;  ///< By flow number.
};

}  // namespace punctual::mesh
