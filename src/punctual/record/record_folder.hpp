#pragma once

#include <array>
#include <filesystem>
#include <map>

#include "punctual/record/csv_file.hpp"
#include "punctual/record/names.hpp"
#include "punctual/record/rows.hpp"
#include "punctual/record/survey_files.hpp"

namespace punctual {

/// Writes rows as the CSV files of a record (docs/files.md).
class RecordWriter final : public RowSink {
public:
    /// Replaces a record that is in `folder`, and leaves other files alone. Throws BadInput for a plant's folder.
    RecordWriter(const std::filesystem::path& folder, const Directory& directory);

    void add(const MessageRow& row) override;
    void add(const StatusRow& row) override;
    void add(const PathRow& row) override;
    void add(const StoredRow& row) override;
    void add_gateway(const GatewayRow& row) override;
    void add_links(TrueTime at, const wire::NodeLinks& links) override { survey_.add(at, links); }
    /// Must follow the last row.
    void flush();

private:
    std::filesystem::path folder_;
    Names names_;
    std::array<CsvWriter, 3> messages_;  ///< By Stage.
    CsvWriter statuses_;
    CsvWriter paths_;
    CsvWriter gateways_;
    SurveyWriter survey_{folder_, names_};
    std::map<Address, CsvWriter> disks_;
};

/// Passes on every row of a record. Throws BadInput, naming file, line and cause.
void read_record(const std::filesystem::path& folder, const Directory& directory, RowSink& sink);
/// The flows' rows alone, without the gateways' disks, which are half of it.
void read_application_rows(const std::filesystem::path& folder, const Directory& directory, RowSink& sink);
void read_status_rows(const std::filesystem::path& folder, const Directory& directory,
                      const std::function<void(const StatusRow&)>& take);
/// The changes in the gateways' states, if the record has them.
void read_gateway_rows(const std::filesystem::path& folder, const Directory& directory,
                       const std::function<void(const GatewayRow&)>& take);

}  // namespace punctual
