#include "punctual/store/sqlite_store.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <atomic>
#include <fstream>
#include <mutex>
#include <sstream>
#include <thread>

#include "punctual/store/packer.hpp"
#include "punctual/wire/codec.hpp"

namespace punctual {
namespace {

/// A segment each time is 10 MiB/s. The 16 GiB of an earlier release take half an hour.
constexpr Duration packing_period = 25ms;
/// For each so many bytes written, one more is packed, so that packing keeps up with repair.
constexpr std::size_t hurrying_bytes = 64 << 10;

}  // namespace

struct SqliteStore::Parts {
    Parts(std::filesystem::path given_folder, std::function<void(Answer)> given_post, const Opening& opening)
        : folder(std::move(given_folder)),
          post(std::move(given_post)),
          writer(folder),
          owed(opening ? opening(writer) : Notes{}),
          packer(writer.contents().notes),
          reader(folder),
          set_aside(writer.set_aside()),
          emptied_to(writer.emptied_to()) {
        recounted = writer.recount();
    }

    /// A pool's own destructor would drop the last witness.
    ~Parts() {
        writing.stop();
        writing.join();
        witnessing.join();
    }

    std::optional<std::string> write(StoreWrite& write) {
        write.notes.insert(owed.begin(), owed.end());
        write.notes.insert(recounted.begin(), recounted.end());
        std::optional<std::string> error = packer.write(writer, write);
        if (!error) owed = recounted = {};
        hurry = std::min(hurry + write.entry.size(), 4 * hurrying_bytes);
        if (!error) pack_in_time();
        if (!error && !write.witness.empty()) keep_witness(std::move(write.witness));
        if (writer.spoilt()) {
            const std::scoped_lock lock(reader_mutex);
            try {
                reader.reset();
                writer.replace();
            } catch (const std::runtime_error& failure) {
                error = failure.what();
            }
            const std::scoped_lock news_lock(news_mutex);
            set_aside = writer.set_aside();
        }
        write_failed = error.has_value();
        short_of_room = writer.short_of_room();
        room_to_spare = writer.has_room_to_spare();
        emptied_to = writer.emptied_to();
        return error;
    }

    /// Packs are made on the reading thread, so that no sync waits for one.
    void pack_in_time() {
        const bool is_due = net::machine_now() >= packs_at || hurry >= hurrying_bytes;
        if (!is_due || !packer.has_work() || is_packing.exchange(true)) return;
        hurry -= std::min(hurry, hurrying_bytes);
        packs_at = net::machine_now() + packing_period;
        asio::post(reading, [this] {
            try {
                const std::scoped_lock lock(reader_mutex);
                if (!reader) reader.emplace(folder);
                packer.prepare(*reader);
            } catch (const std::runtime_error&) {
                // The segment stays as it is, and the gateway's own reads tell what is wrong.
            }
            is_packing = false;
        });
    }

    /// The witness's file may be on another disk than the store, and no sync must wait for that one.
    void keep_witness(std::vector<std::uint8_t> witness) {
        const std::scoped_lock lock(news_mutex);
        if (std::exchange(next_witness, std::move(witness)).empty())
            asio::post(witnessing, [this] { write_witness(); });
    }

    /// Writes in place, which works on a full disk. If that fails, the peers are witnesses all the same.
    void write_witness() {
        std::unique_lock lock(news_mutex);
        const std::vector<std::uint8_t> witness = std::exchange(next_witness, {});
        lock.unlock();
        const net::Descriptor file(open(witness_file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
        if (::write(file.number(), witness.data(), witness.size()) > 0)
            std::ignore = ftruncate(file.number(), std::ssize(witness));
    }

    std::vector<StoreEntry> read(const StoreRead& read) {
        const std::scoped_lock lock(reader_mutex);
        try {
            if (!reader) reader.emplace(folder);
        } catch (const std::runtime_error&) {
            return {{read.to - 1, {}}};
        }
        return reader->read(read);
    }

    CopyPage read_page(CopyPage::Place from) try {
        const std::scoped_lock lock(reader_mutex);
        if (!reader) reader.emplace(folder);
        return reader->read_page(from);
    } catch (const std::runtime_error& error) {
        return {.failure = error.what()};
    }

    std::filesystem::path folder;
    std::filesystem::path witness_file;
    std::function<void(Answer)> post;
    DiskWriter writer;
    Notes owed;
    Notes recounted;  ///< Segments' notes whose sizes were wrong.
    Packer packer;
    net::MachineTime packs_at;
    std::size_t hurry = 0;  ///< Bytes written that have not yet had a pack made.
    std::atomic<bool> is_packing = false;
    std::mutex reader_mutex;
    std::optional<DiskReader> reader;
    std::mutex news_mutex;
    std::optional<std::filesystem::path> set_aside;
    std::vector<std::uint8_t> next_witness;
    std::atomic<bool> write_failed = false;
    std::atomic<bool> short_of_room = false;
    std::atomic<bool> room_to_spare = true;
    std::atomic<LogPosition> emptied_to;
    std::atomic<Duration> sync_delay{};
    // Last, so that they are joined before anything that they use goes.
    asio::thread_pool witnessing{1};
    asio::thread_pool writing{1};
    asio::thread_pool reading{1};
};

SqliteStore::SqliteStore(const std::filesystem::path& folder, std::function<void(Answer)> post, const Opening& opening,
                         const std::filesystem::path& witness_file)
    : parts_(std::make_unique<Parts>(folder, std::move(post), opening)) {
    parts_->witness_file = witness_file;
}

SqliteStore::~SqliteStore() = default;

StoreContents SqliteStore::contents() {
    StoreContents contents = parts_->writer.contents();
    for (const auto& [name, note] : parts_->recounted) contents.notes[name] = note;
    std::ostringstream text;
    text << std::ifstream(parts_->witness_file, std::ios::binary).rdbuf();
    contents.witness.assign(text.view().begin(), text.view().end());
    return contents;
}

std::vector<StoreEntry> SqliteStore::read_now(const StoreRead& read) { return parts_->read(read); }

void SqliteStore::write(StoreWrite write) {
    if (!parts_) return;
    asio::post(parts_->writing, [&parts = *parts_, write = std::move(write)]() mutable {
        std::this_thread::sleep_for(parts.sync_delay.load());
        parts.post([error = parts.write(write)](Instant now, StoreHost& host) { host.on_written(now, error); });
    });
}

void SqliteStore::read(const StoreRead& read) {
    if (!parts_) return;
    asio::post(parts_->reading, [&parts = *parts_, read] {
        parts.post([entries = parts.read(read)](Instant now, StoreHost& host) { host.on_read(now, entries); });
    });
}

void SqliteStore::read_page(CopyPage::Place from, std::function<void(Buffer, std::optional<CopyPage::Place>)> answer) {
    if (!parts_) return;
    asio::post(parts_->reading, [&parts = *parts_, from, answer = std::move(answer)] {
        const CopyPage page = parts.read_page(from);
        parts.post([answer, bytes = std::make_shared<Buffer>(encoded(page)), next = page.next](
                       Instant /*now*/, StoreHost& /*host*/) { answer(std::move(*bytes), next); });
    });
}

std::future<bool> SqliteStore::probe() {
    struct Probe {
        std::atomic<int> busy_threads = 2;
        std::promise<bool> works;
    };
    const auto probe = std::make_shared<Probe>();
    std::future<bool> works = probe->works.get_future();
    const auto pass = [&parts = *parts_, probe] {
        if (--probe->busy_threads == 0) probe->works.set_value(!parts.write_failed);
    };
    asio::post(parts_->writing, pass);
    asio::post(parts_->reading, pass);
    return works;
}

std::future<void> SqliteStore::close() {
    return std::async(std::launch::async, [parts = std::move(parts_)]() mutable { parts.reset(); });
}

void SqliteStore::set_sync_delay(Duration least) {
    if (parts_) parts_->sync_delay = least;
}

bool SqliteStore::short_of_room() const { return parts_ && parts_->short_of_room; }

bool SqliteStore::has_room_to_spare() const { return parts_ && parts_->room_to_spare; }

LogPosition SqliteStore::emptied_to() const { return parts_ ? parts_->emptied_to.load() : 0; }

std::vector<PackedSegment> SqliteStore::take_packed() {
    return parts_ ? parts_->packer.take_packed() : std::vector<PackedSegment>{};
}

std::optional<std::filesystem::path> SqliteStore::take_set_aside() {
    if (!parts_) return std::nullopt;
    const std::scoped_lock lock(parts_->news_mutex);
    return std::exchange(parts_->set_aside, std::nullopt);
}

}  // namespace punctual
