#pragma once

#include <map>

#include "punctual/core/bytes.hpp"
#include "punctual/core/directory.hpp"
#include "punctual/core/fillings.hpp"
#include "punctual/values/variables.hpp"

namespace punctual {

/// What one message holds.
struct Values {
    /// One for each variable; a boolean is 0 or 1. Empty if the payload was packed for another row of flows.csv.
    std::vector<double> numbers;
    std::uint8_t status = 0;  ///< The instrument's own word: 0 is good.
    std::string fault;        ///< Why the numbers are not to be trusted. Empty if they are sound.
};

/// Packs, unpacks, checks and shows one flow's payloads: its values in order, each with its high byte first, then a
/// status byte if there is room, then zeros.
class PayloadFormat {
public:
    PayloadFormat() = default;
    /// `revisions` are the flow's own. They say which other sizes of payload have the same layout.
    PayloadFormat(const FlowSpec& flow, Instrument instrument, ValueRange range = {},
                  std::span<const FormatRevision> revisions = {});

    [[nodiscard]] const FlowSpec& flow() const { return flow_; }
    [[nodiscard]] const Instrument& instrument() const { return instrument_; }
    [[nodiscard]] const std::vector<Variable>& variables() const { return instrument_.variables; }
    /// The row's `min` and `max`, which are those of the first value.
    [[nodiscard]] const ValueRange& range() const { return range_; }
    /// What `pack` puts on a payload.
    [[nodiscard]] const Label& label() const { return label_; }
    /// Whether payloads of that meaning hold this format's values. They do if only blank units were filled in since.
    [[nodiscard]] bool reads(Meaning meaning) const {
        return fillings_.original(meaning) == fillings_.original(label_.meaning);
    }
    /// A variable's place among `Values::numbers`, whatever its letter case. Throws std::invalid_argument.
    [[nodiscard]] std::size_t place_of(std::string_view name) const;
    [[nodiscard]] Duration watchdog() const;
    [[nodiscard]] std::optional<Payload> fail_safe() const;

    /// For a reading, which may be out of range, and in a float NaN. Throws std::invalid_argument unless there is a
    /// number for each variable that its type can hold, and room for a status other than 0.
    [[nodiscard]] Payload pack(const std::vector<double>& numbers, std::uint8_t status = 0) const;
    /// As `pack`, and also throws for what is not finite or not in range.
    [[nodiscard]] Payload command(const std::vector<double>& numbers) const;
    /// From words such as `42.5`, `true` or `speed=3`. Throws std::invalid_argument unless each variable has one.
    [[nodiscard]] std::vector<double> parse(std::span<const std::string> words) const;
    /// Takes any bytes. If their label has another meaning they give no numbers. The limits of the label count, as do
    /// the format's own.
    [[nodiscard]] Values unpack(const Payload& payload) const;
    /// Why these bytes are no command for the flow. Empty if they are. One float without limits may be any bytes.
    [[nodiscard]] std::string refusal(const Payload& command) const;
    /// Such as "42.5 bar", or "flow=3.5 kg/h, empty=false".
    [[nodiscard]] std::string text(const std::vector<double>& numbers) const;

    bool operator==(const PayloadFormat&) const = default;

private:
    [[nodiscard]] std::string fault_of(std::size_t place, double value, const Label& label) const;
    [[nodiscard]] std::string named(std::size_t place, const std::string& words) const;

    FlowSpec flow_;
    Instrument instrument_;
    ValueRange range_;
    Label label_{Meaning::bare_float};
    Fillings fillings_;
    std::map<std::size_t, bool> readable_sizes_;  ///< For each size that the flow has had.
};

/// The value's shortest decimal: 42.1 for a float, and not 42.099998474121094.
double shortest_decimal(ValueType type, double value);
/// Without its units.
std::string value_text(ValueType type, double value);

/// Searches the lists, so keep the result until `on_directory`. Throws std::invalid_argument for an unknown flow.
PayloadFormat format_of(const Directory& directory, FlowId flow);
/// The same with the values of the flow's last row of that `meaning`, if it has had one, and with its present limits.
PayloadFormat format_of(const Directory& directory, FlowId flow, Meaning meaning);
std::map<FlowId, PayloadFormat> formats_of(const Directory& directory);

}  // namespace punctual
