#pragma once

#include <utility>

#include "punctual/live/provisioning/state_folder.hpp"

namespace punctual::live {

/// A file that a restored gateway keeps in its folder until somebody has told it of the revocations since its backup.
/// It outlasts a restart, and an operator who has no state folder left deletes it.
class UnsureFile {
public:
    explicit UnsureFile(const Path& folder) : file_(folder / "revoked.unsure"), was_there_(exists(file_)) {}

    void make() {
        try {
            net::write_private_file(file_, "");
            was_there_ = true;
        } catch (const std::system_error&) {
            return;  // This run is unsure all the same.
        }
    }
    void remove() {
        std::error_code stays;
        if (std::exchange(was_there_, false)) std::filesystem::remove(file_, stays);
    }

    [[nodiscard]] bool was_there() const { return was_there_; }
    [[nodiscard]] bool is_deleted() const {
        std::error_code unreadable;
        return was_there_ && !exists(file_, unreadable) && !unreadable;
    }

private:
    Path file_;
    bool was_there_;
};

}  // namespace punctual::live
