#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>

#include "punctual/client/access.hpp"
#include "punctual/client/background_write.hpp"
#include "punctual/client/plant_tag.hpp"
#include "punctual/wire/control.hpp"

namespace punctual::client {

/// A controller may be killed before a gateway has its changes of state. So it appends each to a file of its own in its
/// folder, and the next controller there takes over all such files. History gives a row once, however often it was
/// sent. Other threads do the writing, so a disk that hangs holds up no mark.
class UnsentFile {
public:
    using Rows = std::vector<wire::HistoryRow>;

    /// Marks wait meanwhile, and are made only a little early.
    static constexpr Duration disk_patience = 5ms;

    /// It does nothing unless the client `writes_history`.
    UnsentFile(const Access& access, bool writes_history);

    /// The rows of earlier runs with this plant. Their files go once this run's has been synced.
    [[nodiscard]] Rows take_over();
    /// Appends them with no sync. It waits that long for the host to run the thread, but for the disk no longer than
    /// `disk_patience`, and not at all behind a write that has outlasted that.
    void add(const Rows& changes, Duration patience);
    /// Call it now and then. It syncs the file, or empties it if nothing is unsent.
    void keep(const Rows& unsent);
    /// The same at the end of a run, but it leaves no empty file. It waits a moment for the disk.
    void finish(const Rows& unsent);

private:
    /// What is yet to be appended.
    struct Queue {
        std::mutex mutex;
        std::string text;
        bool has_writer = false;

        /// Returns whether a thread has to be started for it.
        bool add(const std::string& more);
        /// For that thread, which is to end once this gives nothing.
        std::string take();
    };

    /// A write that fails is made up for by the next `keep`.
    void start(BackgroundWrite& thread, std::function<void()> write);

    std::filesystem::path path_;                               ///< Empty if this client has no such file.
    std::map<std::filesystem::path, std::string> taken_over_;  ///< With the text that each had.
    net::Credential credential_;
    PlantTag plant_;
    std::size_t rows_in_file_ = 0;
    std::shared_ptr<std::atomic<bool>> lacks_rows_ = std::make_shared<std::atomic<bool>>(false);
    std::shared_ptr<Queue> queue_ = std::make_shared<Queue>();
    BackgroundWrite write_;
    BackgroundWrite sync_;
};

}  // namespace punctual::client
