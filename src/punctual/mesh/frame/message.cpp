#include "punctual/mesh/frame/message.hpp"

#include <algorithm>

namespace punctual::mesh {

Duration life_of(Kind kind, const FlowSpec& flow) {
    if (kind == Kind::proof || kind == Kind::receipt) return notice_life;
    return std::min(flow.deadline, longest_life) + (kind == Kind::late_reading ? late_life : 0s);
}

}  // namespace punctual::mesh
