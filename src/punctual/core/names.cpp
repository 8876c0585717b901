#include "punctual/core/names.hpp"

#include <boost/algorithm/string/case_conv.hpp>

namespace punctual {

std::string folded(std::string_view text) {
    return boost::algorithm::to_lower_copy(std::string(text), std::locale::classic());
}

}  // namespace punctual
