#include "punctual/core/fillings.hpp"

#include <algorithm>

#include "punctual/core/units.hpp"

namespace punctual {

bool fills_in(std::span<const Variable> fuller, std::span<const Variable> sparser) {
    return std::ranges::equal(fuller, sparser, [](const Variable& full, Variable sparse) {
        if (sparse.units.empty() || same_unit(sparse.units, full.units)) sparse.units = full.units;
        return meaning_of({&full, 1}) == meaning_of({&sparse, 1});
    });
}

Fillings::Fillings(std::span<const FormatRevision> revisions) {
    if (revisions.size() < 2) return;
    std::map<Meaning, std::span<const Variable>> fullest;  // By original meaning.
    Meaning previous = Meaning::unstated;
    for (const FormatRevision& revision : revisions) {
        const Meaning meaning = meaning_of(revision.variables);
        if (revision.is_respelling() && previous != Meaning::unstated) {
            originals_[meaning] = previous;
            fullest[previous] = revision.variables;
        } else if (!fullest.contains(original(meaning))) {
            for (const auto& [earlier, variables] : fullest) {
                if (fills_in(variables, revision.variables) && fills_in(revision.variables, variables))
                    originals_[meaning] = earlier;
            }
            // The row just before comes first, since devices have its file.
            if (previous != Meaning::unstated && fills_in(revision.variables, fullest.at(previous)))
                originals_[meaning] = previous;
            fullest[original(meaning)] = revision.variables;
        }
        previous = original(meaning);
    }
}

Meaning Fillings::original(Meaning meaning) const {
    const auto found = originals_.find(meaning);
    return found != originals_.end() ? found->second : meaning;
}

Meaning original_meaning(const Instruments& instruments, FlowId flow) {
    return Fillings(revisions_of(instruments, flow)).original(meaning_of(instruments.of(flow).variables));
}

}  // namespace punctual
