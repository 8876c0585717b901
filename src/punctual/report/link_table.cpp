#include "punctual/report/link_table.hpp"

#include "punctual/record/csv_file.hpp"
#include "punctual/record/field_reader.hpp"
#include "punctual/record/names.hpp"

namespace punctual::report {

void write_link_table(const std::filesystem::path& file, const Directory& directory,
                      const std::vector<LinkLoad>& links) {
    const Names names(directory);
    CsvWriter out(file, "from,to,frames");
    for (const LinkLoad& link : links)
        out.row("{},{},{}\n", csv_field(names.of(link.from)), csv_field(names.of(link.to)), link.frames);
    out.flush();
}

std::vector<LinkLoad> read_link_table(const std::filesystem::path& file, const Directory& directory) {
    std::vector<LinkLoad> links;
    if (!std::filesystem::exists(file)) return links;
    const FieldReader read(directory);
    read_csv(file, {"from", "to", "frames"}, 3, [&](auto row) {
        const auto from = read.device(row[0]);
        const auto to = read.device(row[1]);
        if (from && to) links.push_back({*from, *to, FieldReader::number<std::uint64_t>(row[2])});
    });
    return links;
}

}  // namespace punctual::report
