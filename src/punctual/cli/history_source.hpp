#pragma once

#include <atomic>

#include "punctual/cli/history_writer.hpp"
#include "punctual/client/controller_client.hpp"

namespace punctual::cli {

/// The options of `punctual history` that say which rows it wants.
struct HistoryWanted {
    std::optional<std::string> from;
    std::optional<std::string> to;
    std::optional<std::string> kind;
    bool follows = false;

    /// An age counts back from `now`. Throws BadInput.
    [[nodiscard]] HistoryScan scan_at(UtcTime now) const;
    [[nodiscard]] bool has(Direction direction) const;
    [[nodiscard]] RowKind kind_for(Direction direction) const;
};

/// One plant's history, or one area's. It has a loop of its own, so that each area can have a thread.
class HistorySource {
public:
    using Add = std::function<void(HistoryLines)>;

    /// `area` is empty for a plant alone.
    HistorySource(std::string area, const client::Access& access, HistoryWanted wanted);

    [[nodiscard]] const std::string& area() const { return area_; }
    [[nodiscard]] const Directory& directory() const { return plant_.directory(); }
    /// A plant alone throws if it does not answer.
    void connect();
    /// Flows, loops or devices. None stands for all. Throws BadInput for a wrong name, and tells the audit trail if the
    /// credential is limited to other flows.
    void choose(const std::vector<std::string>& names);
    /// Chooses a name that the lists need not have yet.
    void await(const std::string& name) { names_.push_back(name); }
    /// Those that were chosen and have rows of the wanted kind, by the lists in force.
    [[nodiscard]] std::vector<FlowEntry> chosen() const;
    /// Throws BadInput, and tells the audit trail, if the credential may not read that kind.
    void check_rights();
    /// The place before the first row that is wanted.
    [[nodiscard]] HistoryCursor start() { return {wanted_.scan_at(plant_.history_date()).from}; }

    /// Hands over all the rows that are wanted, until `stop`. A follower goes on from `after`.
    void read(const HistoryLayout& layout, const HistoryCursor& after, const Add& add);
    /// For any thread.
    void stop();

private:
    /// Returns false if it was stopped first.
    bool run_until(const std::function<bool()>& done);
    History read_page(const HistoryQuery& query);
    [[nodiscard]] HistoryQuery query_for(const FlowEntry& flow, const HistoryScan& scan) const;
    [[nodiscard]] NumberSet flows_to_scan() const;
    void read_each(const HistoryScan& scan, const std::function<void(HistoryPage)>& take);
    [[nodiscard]] std::optional<HistoryGap> unplaced_rows(const HistoryScan& scan);

    std::string area_;
    HistoryWanted wanted_;
    std::vector<std::string> only_;  ///< What the credential is limited to.
    std::vector<std::string> names_;
    net::Loop loop_;
    client::ControllerClient plant_;
    std::atomic<bool> is_stopped_ = false;
};

}  // namespace punctual::cli
