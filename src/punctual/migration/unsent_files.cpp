#include "punctual/migration/unsent_files.hpp"

#include "punctual/client/plant_tag.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/net/credential_file.hpp"

namespace punctual::client {
namespace {

namespace fs = std::filesystem;

/// A file is a series of these. The last may be torn.
struct Record {
    static constexpr std::string_view heading = "punctual unsent rows 1\n";
    PlantTag plant;
    std::vector<wire::HistoryRow> rows;
    bool is_whole = true;  ///< A power cut may leave zeros at the end.
    static auto fields(auto& self) { return std::tie(self.plant, self.rows, self.is_whole); }
};

std::vector<Record> records_in(std::string_view text) {
    const Buffer bytes(text.begin(), text.end());
    std::vector<Record> records;
    while (text.starts_with(Record::heading)) {
        codec::Decoder decoder(view(bytes).last(text.size() - Record::heading.size()));
        Record record;
        decoder.take(record);
        const std::string whole = host::setup_text(record);
        if (!decoder.ok() || !record.is_whole || !text.starts_with(whole)) break;
        text.remove_prefix(whole.size());
        records.push_back(std::move(record));
    }
    return records;
}

}  // namespace

UnsentFiles::UnsentFiles(const Access& access, bool writes_history) {
    if (!writes_history || !access.credential.file) return;
    const PlantTag plant = PlantTag::of(access.credential);
    const fs::path folder = absolute(access.credential.file->path()).parent_path();
    std::error_code failure;
    for (fs::directory_iterator file(folder, failure), end; file != end; file.increment(failure)) {
        if (file->path().extension() != ".unsent") continue;
        try {
            std::vector<Record> records = records_in(net::read_file(*file));
            if (!records.empty() && !records.back().plant.matches(plant)) continue;
            for (Record& record : records) std::ranges::move(record.rows, std::back_inserter(rows_));
            files_.push_back(*file);
        } catch (const std::runtime_error&) {
            continue;  // Another controller has just removed it, or a later one may be able to read it.
        }
    }
}

void UnsentFiles::remove() {
    if (files_.empty()) return;
    rows_ = {};
    removal_.start([files = std::exchange(files_, {})] {
        for (const fs::path& file : files) fs::remove(file);
    });
}

}  // namespace punctual::client
