#include "punctual/client/unsent_file.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include "punctual/host/entropy.hpp"
#include "punctual/host/setup_file.hpp"
#include "punctual/net/credential_file.hpp"

namespace punctual::client {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view extension = ".unsent";
/// The file is written anew once it has so many rows that are confirmed.
constexpr std::size_t most_needless_rows = 10'000;
constexpr std::size_t most_queued_bytes = std::size_t{1} << 20;

/// A file is a series of these. The last may be torn.
struct Record {
    static constexpr std::string_view heading = "punctual unsent rows 1\n";
    PlantTag plant;
    UnsentFile::Rows rows;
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

void append(const fs::path& path, const std::string& text) {
    const net::Descriptor file = net::open_file(path, O_WRONLY | O_CREAT | O_APPEND);
    net::require_success(write(file.number(), text.data(), text.size()) == std::ssize(text), path.native());
}

void sync(const fs::path& path) {
    net::require_success(fdatasync(net::open_file(path, O_WRONLY).number()) == 0, path.native());
    net::sync_folder_of(path);
}

}  // namespace

UnsentFile::UnsentFile(const Access& access, bool writes_history) : credential_(access.credential) {
    if (!writes_history || !access.credential.file) return;
    plant_ = PlantTag::of(credential_);
    path_ = absolute(access.credential.file->path()).parent_path() /
            fmt::format("{:016x}{}", host::random_value<std::uint64_t>(), extension);
}

UnsentFile::Rows UnsentFile::take_over() {
    Rows rows;
    std::error_code failure;
    for (fs::directory_iterator file(path_.parent_path(), failure), end; file != end; file.increment(failure)) {
        if (file->path().extension() != extension) continue;
        try {
            std::string text = net::read_file(*file);
            std::vector<Record> records = records_in(text);
            if (!records.empty() && !records.back().plant.matches(plant_)) continue;
            // One of a later release is left to that release.
            if (text.starts_with("punctual") && !text.starts_with(Record::heading)) continue;
            for (Record& record : records) std::ranges::move(record.rows, std::back_inserter(rows));
            taken_over_[*file] = std::move(text);
        } catch (const std::runtime_error&) {
            continue;  // Another run has just taken it over, or a later one may be able to read it.
        }
    }
    *lacks_rows_ = !rows.empty();
    return rows;
}

void UnsentFile::start(BackgroundWrite& thread, std::function<void()> write) {
    thread.start([write = std::move(write), lacks_rows = lacks_rows_] {
        try {
            write();
        } catch (const std::system_error&) {
            *lacks_rows = true;
        }
    });
}

bool UnsentFile::Queue::add(const std::string& more) {
    const std::scoped_lock lock(mutex);
    text += more;
    return !std::exchange(has_writer, true);
}

std::string UnsentFile::Queue::take() {
    const std::scoped_lock lock(mutex);
    has_writer = !text.empty();
    return std::exchange(text, {});
}

void UnsentFile::add(const Rows& changes, Duration patience) {
    if (path_.empty()) return;
    rows_in_file_ += changes.size();
    const bool is_free = write_.is_done();
    if (!queue_->add(host::setup_text(Record{plant_, changes}))) return;
    const auto has_begun = std::make_shared<std::promise<void>>();
    const std::future<void> begun = has_begun->get_future();
    write_.start([path = path_, queue = queue_, lacks_rows = lacks_rows_, has_begun] {
        has_begun->set_value();
        for (std::string text; !(text = queue->take()).empty();) {
            try {
                append(path, text);
            } catch (const std::system_error&) {
                *lacks_rows = true;
            }
        }
    });
    if (!is_free) return;
    begun.wait_for(patience);
    write_.is_done(std::min(patience, disk_patience));
}

void UnsentFile::keep(const Rows& unsent) {
    if (path_.empty()) return;
    // A disk that hangs must not fill the memory.
    if (const std::scoped_lock lock(queue_->mutex); queue_->text.size() > most_queued_bytes) {
        queue_->text.clear();
        *lacks_rows_ = true;
    }
    if (!write_.is_done()) return;
    plant_ = PlantTag::of(credential_);
    const bool lacked_rows = lacks_rows_->exchange(false);
    if (lacked_rows || rows_in_file_ > (unsent.empty() ? 0 : unsent.size() + most_needless_rows)) {
        rows_in_file_ = unsent.size();
        // An empty file stays, since one that comes and goes would fail a backup now and then.
        return start(write_, [path = path_, record = Record{plant_, unsent}] {
            if (record.rows.empty()) return fs::exists(path) ? fs::resize_file(path, 0) : void();
            net::write_private_file(path, host::setup_text(record));
        });
    }
    if ((unsent.empty() && taken_over_.empty()) || !sync_.is_done()) return;
    start(sync_, [path = path_, has_rows = !unsent.empty(), earlier = std::exchange(taken_over_, {})] {
        if (has_rows) sync(path);
        for (const auto& [file, text] : earlier) {
            // Its controller may still run, and have added to it.
            if (fs::exists(file) && net::read_file(file) == text) fs::remove(file);
        }
    });
}

void UnsentFile::finish(const Rows& unsent) {
    const auto is_done = [this] {
        return write_.is_done(BackgroundWrite::exit_patience) && sync_.is_done(BackgroundWrite::exit_patience);
    };
    // The first may have to write the file anew.
    for (int pass = 0; pass < 2; ++pass) {
        if (path_.empty() || !is_done()) return;
        keep(unsent);
    }
    if (!is_done() || !unsent.empty()) return;
    start(write_, [path = path_] { fs::remove(path); });
    is_done();
}

}  // namespace punctual::client
