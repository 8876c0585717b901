#pragma once

#include <deque>

#include "punctual/page/source.hpp"

namespace punctual::page {

/// One area of a complex's page. Its own thread keeps it up to date, and any thread may look.
class AreaSlot {
public:
    /// `listed` is from the area's files, and stands in until its gateways have answered.
    AreaSlot(std::string name, Directory listed) : name_(std::move(name)), listed_(std::move(listed)) {}

    struct Standing {
        Source* source = nullptr;  ///< Null until the area has first answered. It then outlasts the server.
        std::string trouble;       ///< Why there is no source, or why the gateways turn the page away.
    };

    void set(Standing standing) {
        const std::scoped_lock lock(mutex_);
        standing_ = std::move(standing);
    }
    [[nodiscard]] Standing standing() const {
        const std::scoped_lock lock(mutex_);
        return standing_;
    }
    [[nodiscard]] const std::string& name() const { return name_; }
    [[nodiscard]] const Directory& listed() const { return listed_; }

private:
    std::string name_;
    Directory listed_;
    mutable std::mutex mutex_;
    Standing standing_;
};

/// All that a complex's front page is made from.
struct Front {
    std::string name;
    std::deque<AreaSlot> areas;
};

/// Each area's counts and gravest alarms, and the loops that are in several areas, as they are at this instant.
/// Its size does not grow with the flows. web/types.js describes it.
std::string front_document(const Front& front);

}  // namespace punctual::page
