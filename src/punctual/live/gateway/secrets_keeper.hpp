#pragma once

#include <future>

#include "punctual/core/directory.hpp"
#include "punctual/live/provisioning/state_folder.hpp"
#include "punctual/net/credential_file.hpp"
#include "punctual/wire/renewal.hpp"

namespace punctual::live {

std::vector<wire::Certificate> for_the_wire(const std::vector<net::CertificateFacts>& certificates);

/// The renewed keys, the credential and the record of retired authorities in a running gateway's folder.
class SecretsKeeper {
public:
    /// Make it before the credential is used: it takes away the authorities that the folder knows to be retired.
    SecretsKeeper(Path folder, const Key& founding, std::shared_ptr<net::CredentialFile> credential);

    /// It leaves out the `revoked` clients, and the gateways that have left the `lists`. Both may keep calling.
    const wire::FolderSecrets& read(const std::vector<std::string>& revoked = {}, const Directory& lists = {});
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
    PlantKeys
        written_;  ///< By this process. Keys that were copied into the folder are written again, under their version.
    std::future<std::string> writing_;  ///< Gives what has gone wrong.
    std::string failure_;
};

}  // namespace punctual::live
