#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <vector>

#include "punctual/net/credential.hpp"
#include "punctual/net/machine_clock.hpp"

namespace punctual::net {

/// Follows the file that a credential was read from, so that a process takes up a renewed one while it runs. It also
/// knows the certificates at the far ends of the links that use it. Any thread may call it.
class CredentialFile {
public:
    /// Throws std::runtime_error, also if others may read the file.
    explicit CredentialFile(const std::filesystem::path& path);

    /// The file's, unless that is unusable or no renewal of the last. Then it is still the last.
    Credential current();
    /// Throws std::runtime_error unless `current` would take that.
    void check(const Credential& renewed);
    [[nodiscard]] const std::filesystem::path& path() const { return path_; }

    /// Its own first, and then one for each link.
    std::vector<CertificateFacts> certificates();
    /// What is wrong with the file, or which of those certificates needs renewing. Empty if all is well.
    std::string warning();

    void note_peer(const void* link, CertificateFacts certificate);
    void forget_peer(const void* link);

private:
    const std::filesystem::path path_;
    std::recursive_mutex mutex_;
    Credential current_;
    CertificateFacts own_;
    std::string trouble_;
    MachineTime read_at_ = machine_now();
    std::map<const void*, CertificateFacts> peers_;
};

}  // namespace punctual::net
