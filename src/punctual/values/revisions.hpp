#pragma once

#include "punctual/values/kept_units.hpp"
#include "punctual/values/payload_format.hpp"

// A flow's values may change over its life, and a device may go on with an old file for months. A payload's label says
// which values it holds. Bare bytes have no label, nor have the rows that 0.3.0 stored, so only their size tells.
// Hence each size of a flow's payload has one layout for good.
namespace punctual {

/// Gives `next` the revisions of `before`, and one from `now` for each flow whose values or size have changed.
/// Returns the mistakes, in words: each flow that would get other units, or give one size a second layout, or whose
/// values don't fit. `apply`, `provision`, `run` and a program's `propose` all go by this.
std::vector<std::string> revise_formats(Directory& next, const Directory& before, UtcTime now,
                                        const SameUnits& same_units = {});

/// A stored payload's values, with the format that gives their names and units.
struct StoredValues {
    PayloadFormat format;
    Values values;
    bool is_certain = true;  ///< False if nothing shows which names and units it had.
};

/// How a flow's stored payloads of one meaning and size are read.
struct PastFormat {
    PayloadFormat format;
    bool is_known = true;              ///< If not, they give no numbers.
    std::optional<ValueRange> limits;  ///< Those that payloads without a label had.
    std::string doubt;                 ///< Why nothing shows which names and units they had. It is their fault.

    [[nodiscard]] Values unpack(Payload payload) const;
};

/// Reads one flow's stored payloads as they were meant when they were sent. The flow may have been removed.
class PastFormats {
public:
    PastFormats(const Directory& directory, FlowId flow);

    /// If a payload has no label and its flow has had several units, it is a fault and has none.
    [[nodiscard]] StoredValues unpack(const Payload& payload) const;
    /// What `unpack` goes by. For many rows, keep it.
    [[nodiscard]] PastFormat format_of(const Payload& payload) const;

private:
    [[nodiscard]] PayloadFormat format_with(const std::vector<Variable>& variables, std::size_t bytes) const;
    [[nodiscard]] PastFormat unlabelled_format(std::size_t bytes) const;

    FlowId flow_;
    std::map<Meaning, std::vector<Variable>> meanings_;
    std::vector<FormatRevision> unlabelled_;  ///< Those that a payload without a label may have.
    ValueRange unlabelled_range_;             ///< Of the last of them.
};

}  // namespace punctual
