#pragma once

#include <filesystem>

#include "punctual/air/true_time.hpp"
#include "punctual/record/csv_file.hpp"
#include "punctual/record/names.hpp"
#include "punctual/wire/links.hpp"

// The files in which a record keeps the gateways' survey and plan (docs/files.md).
namespace punctual {

inline constexpr std::string_view nodes_file = "nodes.csv";
inline constexpr std::string_view neighbours_file = "neighbours.csv";

class SurveyWriter {
public:
    /// `names` must outlive it.
    SurveyWriter(const std::filesystem::path& folder, const Names& names);

    void add(TrueTime at, wire::NodeLinks links);
    void flush();

private:
    const Names& names_;
    CsvWriter nodes_;
    CsvWriter neighbours_;
};

/// Passes on each node's rows in order, if the record has any. Throws BadInput, naming file, line and cause.
void read_survey(const std::filesystem::path& folder, const Directory& directory,
                 const std::function<void(TrueTime at, wire::NodeLinks links)>& take);

}  // namespace punctual
