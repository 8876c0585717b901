#pragma once

#include <filesystem>

#include "punctual/client/access.hpp"
#include "punctual/client/background_write.hpp"
#include "punctual/wire/stores.hpp"

namespace punctual::client {

/// The file in which a client that may command keeps what it has seen of the gateways' stores. Gateways don't take a
/// reader's word, so a reader has none. A client whose folder can't be written is a witness only while it runs.
class SeenFile {
public:
    static constexpr std::string_view name = "stores.seen";

    explicit SeenFile(const Access& access);

    /// Empty if the file is absent, damaged or of another plant.
    [[nodiscard]] const wire::StoresSeen& last() const { return last_; }
    /// Writes it on another thread, unless the last write is still under way.
    void keep(const wire::StoresSeen& seen);
    /// The same at the end of a run. It waits a moment for the disk.
    void finish(const wire::StoresSeen& seen);

private:
    std::filesystem::path path_;  ///< Empty if this client has no such file.
    net::Credential credential_;
    wire::StoresSeen last_;
    BackgroundWrite write_;
};

}  // namespace punctual::client
