#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <vector>

#include "punctual/net/credential.hpp"
#include "punctual/net/machine_clock.hpp"

namespace punctual::net {

/// Follows the file that a credential was read from, so that a process takes up a renewed one while it runs. It also
/// knows the certificates at the far ends of the links that use it. Any thread may call it.
///
/// It never takes back an authority that it has ceased to trust, whatever the file says later.
class CredentialFile {
public:
    /// Picks the holders whose links are left out of a report.
    using Ignored = std::function<bool(const Identity&)>;

    /// Throws std::runtime_error, also if others may read the file.
    explicit CredentialFile(const std::filesystem::path& path);

    /// The file's, unless that is unusable or no renewal of the last. Then it is still the last.
    Credential current();
    /// Throws std::runtime_error unless `current` would take that.
    void check(const Credential& renewed);
    [[nodiscard]] const std::filesystem::path& path() const { return path_; }

    /// The generation of the oldest authority that it trusts.
    std::uint32_t oldest_authority();
    /// Ceases to trust the authorities before that generation, except its own issuer. Returns whether there were any.
    bool retire_before(std::uint32_t generation);

    /// Its own first, and then one for each link.
    std::vector<CertificateFacts> certificates(const Ignored& ignored = {});
    /// What is wrong with the file, or which of those certificates needs renewing. Empty if all is well.
    std::string warning(const Ignored& ignored = {});

    /// `end_if_retired` ends the link if its other end is no longer trusted.
    void note_peer(const void* link, CertificateFacts certificate, std::function<void()> end_if_retired);
    void forget_peer(const void* link);
    /// Only for a process whose links all run on the calling thread. Their handlers are called before it returns.
    void end_retired_links();

private:
    struct FarEnd {
        CertificateFacts certificate;
        std::function<void()> end_if_retired;
    };

    void read();

    const std::filesystem::path path_;
    std::recursive_mutex mutex_;
    std::string taken_;  ///< The file's text when `current_` was made from it.
    Credential current_;
    CertificateFacts own_;
    std::uint32_t oldest_authority_;
    std::string trouble_;
    MachineTime read_at_ = machine_now();
    std::map<const void*, FarEnd> peers_;
};

}  // namespace punctual::net
