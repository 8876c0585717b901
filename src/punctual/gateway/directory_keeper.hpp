#pragma once

#include <memory>
#include <vector>

#include "punctual/gateway/batch_log.hpp"

namespace punctual {

/// The directory in force: the highest version that this gateway was given, has on its disk or has been sent.
class DirectoryKeeper {
public:
    DirectoryKeeper(std::shared_ptr<const Directory> given, const Notes& notes, BatchLog& log);

    /// Puts it in force and on the disk, if it is newer and makes sense.
    bool adopt(const Directory& directory);
    /// Returns true if `saved` has changed. Call it after each write.
    bool note_saving();

    /// The newest that a power cut can't take back. Clients hear of no other, since they take it for confirmed.
    [[nodiscard]] const Directory& saved() const { return *saved_; }
    [[nodiscard]] const Directory& directory() const { return *directory_; }
    [[nodiscard]] const wire::DirectoryStamp& stamp() const { return stamp_; }
    /// Null for a flow that is not listed.
    [[nodiscard]] const FlowSpec* find(FlowId flow) const {
        return number(flow) < specs_.size() ? specs_[number(flow)] : nullptr;
    }

private:
    void put_in_force(std::shared_ptr<const Directory> directory);
    void keep_names(const Directory& directory);

    BatchLog& log_;
    Buffer names_;  ///< The note of every flow's name, in its stored form, which is the smallest.
    std::shared_ptr<const Directory> directory_;
    std::shared_ptr<const Directory> saved_;
    wire::DirectoryStamp stamp_;
    std::vector<const FlowSpec*> specs_;  ///< By flow number, into `directory_`.
};

}  // namespace punctual
