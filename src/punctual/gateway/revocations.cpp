#include "punctual/gateway/revocations.hpp"

#include <algorithm>
#include <boost/algorithm/string.hpp>

namespace punctual {
namespace {

constexpr const char* revoked_note = "revoked";

}  // namespace

std::string revoked_name(const std::string& name) {
    return boost::to_lower_copy(boost::trim_copy(name, std::locale::classic()), std::locale::classic());
}

Revocations::Revocations(wire::Folder folder, const Notes& notes, BatchLog& log) : folder_(folder), log_(log) {
    if (const auto kept = find_note<std::vector<std::string>>(notes, revoked_note)) {
        names_.insert(kept->begin(), kept->end());
    }
}

bool Revocations::add(const std::vector<std::string>& names) {
    const std::size_t known = names_.size();
    for (const std::string& name : names) names_.insert(revoked_name(name));
    if (names_.size() == known) return false;
    log_.set_note(revoked_note, to_note(all().names));
    return true;
}

bool Revocations::settle(const Ring& ring) {
    if (sure()) return false;
    const auto told_by = [this](wire::Folder folder) {
        return std::ranges::any_of(told_, [&](const auto& peer) { return peer.second == folder; });
    };
    const bool beginning =
        folder_ == wire::Folder::fresh && told_by(wire::Folder::fresh) && !told_by(wire::Folder::copied);
    if (beginning || told_by(wire::Folder::own) || told_.size() >= ring.others().size()) folder_ = wire::Folder::own;
    return sure();
}

}  // namespace punctual
