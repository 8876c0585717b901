#include "punctual/values/kept_units.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "punctual/core/units.hpp"

namespace punctual {
namespace {

/// The ways in which the units of one value have been written since they last changed, as earlier releases let them.
class Spellings {
public:
    Spellings(std::span<const FormatRevision> past, std::size_t place) {
        for (const FormatRevision& revision : past) {
            if (place >= revision.variables.size()) continue;
            const std::string& units = revision.variables[place].units;
            if (!revision.is_respelling() && !units.empty() && !allow(units)) all_.clear();
            all_.insert(units);
            if (!units.empty()) latest_ = units;
        }
    }

    /// Any may fill a blank. A row whose trial fails must be able to go back, even to a blank.
    [[nodiscard]] bool allow(const std::string& units) const {
        return latest_.empty() || std::ranges::any_of(all_, [&](const auto& each) { return same_unit(each, units); });
    }
    /// The last that was not blank.
    [[nodiscard]] const std::string& latest() const { return latest_; }

private:
    std::set<std::string> all_;
    std::string latest_;
};

}  // namespace

std::string other_units(std::span<const FormatRevision> past, std::span<const Variable> row, const SameUnits& same) {
    for (std::size_t place = 0; place < row.size(); ++place) {
        const Spellings spellings(past, place);
        const std::string& units = row[place].units;
        const std::string claim = fmt::format("{}={}", spellings.latest(), units);
        if (spellings.allow(units) || same.contains(claim)) continue;
        return fmt::format(
            "has had the units {:?}, and programs and registers would keep to those: {}. If only the label changes, "
            "and no number does, say so with --same-units {:?}",
            spellings.latest(),
            units.empty() ? "put them back" : fmt::format("for {:?}, give the flow another name", units), claim);
    }
    return {};
}

std::optional<std::vector<Variable>> respelt(std::vector<Variable> before, std::span<const Variable> row) {
    bool is_unusual = false;
    for (std::size_t place = 0; place < std::min(before.size(), row.size()); ++place) {
        std::string& units = before[place].units;
        is_unusual = is_unusual || (!units.empty() && !same_unit(units, row[place].units));
        units = row[place].units;
    }
    return is_unusual ? std::optional(before) : std::nullopt;
}

}  // namespace punctual
