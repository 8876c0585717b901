#pragma once

#include <future>

#include "punctual/live/provisioning/state_folder.hpp"
#include "punctual/net/credential_file.hpp"
#include "punctual/wire/renewal.hpp"

namespace punctual::live {

/// The renewed keys and the credential in a running gateway's folder.
class SecretsKeeper {
public:
    SecretsKeeper(Path folder, const Key& founding, std::shared_ptr<net::CredentialFile> credential)
        : folder_(std::move(folder)), founding_(founding), credential_(std::move(credential)) {}

    const wire::FolderSecrets& read();
    /// As of the last `read`.
    [[nodiscard]] const std::string& warning() const { return secrets_.warning; }
    /// Writes what the last `read` lacked, on a thread, unless the last write is still under way.
    void write(const wire::Renewal& wanted);
    /// For a process that must end its threads.
    std::future<std::string> take_write() { return std::move(writing_); }

private:
    Path folder_;
    Key founding_;
    std::shared_ptr<net::CredentialFile> credential_;
    wire::FolderSecrets secrets_;
    std::future<std::string> writing_;  ///< Gives what has gone wrong.
    std::string failure_;
};

}  // namespace punctual::live
