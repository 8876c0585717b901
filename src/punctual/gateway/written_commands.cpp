#include "punctual/gateway/written_commands.hpp"

#include <algorithm>

#include "punctual/gateway/stored_format.hpp"
#include "punctual/wire/history_rows.hpp"

namespace punctual {
namespace {

constexpr const char* written_note = "controllers/written";
/// Of controllers, and of warnings. To forget one can only leave a warning that is needless.
constexpr std::size_t most_kept = 16;
/// The rows may be on the disk of one gateway that has just come back, and must spread before an answer is called
/// whole.
constexpr Duration time_to_spread = 3s;

struct Saved {
    std::vector<wire::WrittenTo> words;
    std::vector<WrittenCommands::Warning> warnings;
    static auto fields(auto& self) { return std::tie(self.words, self.warnings); }
};

std::vector<wire::HistoryRow> rows_of(const WrittenCommands::Warning& warning) {
    std::vector<wire::HistoryRow> rows;
    for (const NumberSet::Run run : warning.valves.runs()) {
        for (std::uint64_t valve = run.from; valve < run.to; ++valve) {
            rows.push_back(wire::dropped_row(static_cast<FlowId>(valve), wire::RowKind::command, warning.span));
            rows.back().text = "unknown";
        }
    }
    return rows;
}

}  // namespace

WrittenCommands::WrittenCommands(const Notes& notes, BatchLog& log, const Ring& ring) : log_(log), ring_(ring) {
    Saved saved = find_note<Saved>(notes, written_note).value_or(Saved{});
    words_ = std::move(saved.words);
    for (Warning& warning : saved.warnings) {
        if (warning.valves.well_formed()) warnings_.push_back({std::move(warning)});
    }
}

void WrittenCommands::on_word(const wire::WrittenTo& word, bool has_valves) {
    const auto is_earlier = [&](const wire::WrittenTo& each) { return each.controller == word.controller; };
    if (std::erase_if(words_, is_earlier) > 0 || has_valves) words_.push_back(word);
    if (words_.size() > most_kept) words_.erase(words_.begin());
}

std::optional<Instant> WrittenCommands::written_to(std::uint64_t controller) const {
    std::optional<Instant> furthest;
    const auto look_in = [&](const std::vector<wire::WrittenTo>& words) {
        const auto word = std::ranges::find(words, controller, &wire::WrittenTo::controller);
        if (word != words.end()) furthest = std::max(furthest, std::optional(word->before));
    };
    look_in(words_);
    for (const Ring::Member& member : ring_.others()) look_in(member.pong.written);
    return furthest;
}

std::vector<wire::HistoryRow> WrittenCommands::warn(Warning warning) {
    if (warnings_.size() == most_kept) warnings_.pop_front();
    warnings_.push_back({std::move(warning)});
    save();
    return rows_of(warnings_.back().warning);
}

std::vector<wire::HistoryRow> WrittenCommands::withdraw_one(Instant now) {
    for (auto& [warning, withdraw_at] : warnings_) {
        if (warning.needs && written_to(warning.controller) > warning.needs)
            withdraw_at = std::min(withdraw_at, now + time_to_spread);
    }
    const auto due = std::ranges::find_if(warnings_, [now](const Standing& each) { return now >= each.withdraw_at; });
    if (due == warnings_.end()) return {};
    std::vector<wire::HistoryRow> rows = rows_of(due->warning);
    std::ranges::transform(rows, rows.begin(), wire::withdrawal_of);
    warnings_.erase(due);
    save();
    return rows;
}

void WrittenCommands::save() {
    Saved saved{words_};
    for (const Standing& each : warnings_) saved.warnings.push_back(each.warning);
    log_.set_passing_note(written_note, to_note(saved));
}

}  // namespace punctual
