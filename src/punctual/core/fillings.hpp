#pragma once

#include <map>

#include "punctual/core/instrument.hpp"

namespace punctual {

/// Whether `fuller` says all that `sparser` does. It may respell units, and add them where `sparser` has none.
bool fills_in(std::span<const Variable> fuller, std::span<const Variable> sparser);

/// Those of a flow's revisions that only respelt units or filled in blank ones, and so changed no value.
/// Earlier releases let units change, so a blank is filled in once: after `float`, `float[bar]` and `float` again,
/// `float[kPa]` is a change, since a device may still have bar.
class Fillings {
public:
    Fillings() = default;
    /// The oldest first.
    explicit Fillings(std::span<const FormatRevision> revisions);

    /// The meaning that the row had before any of its units were filled in or respelt. Commands are sealed with it,
    /// so that a valve opens them with its file from before the edit or after.
    [[nodiscard]] Meaning original(Meaning meaning) const;
    [[nodiscard]] bool empty() const { return originals_.empty(); }

    bool operator==(const Fillings&) const = default;

private:
    std::map<Meaning, Meaning> originals_;
};

/// What `Fillings::original` gives for the flow's present row.
Meaning original_meaning(const Instruments& instruments, FlowId flow);

}  // namespace punctual
