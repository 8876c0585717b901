#include "punctual/live/gateway/secrets_keeper.hpp"

#include "punctual/core/lineage.hpp"
#include "punctual/gateway/revocations.hpp"
#include "punctual/live/provisioning/generations.hpp"
#include "punctual/live/provisioning/key_files.hpp"

namespace punctual::live {

std::vector<wire::Certificate> for_the_wire(const std::vector<net::CertificateFacts>& certificates) {
    std::vector<wire::Certificate> all;
    all.reserve(certificates.size());
    for (const auto& [holder, expires, authority, serial] : certificates)
        all.push_back({holder.name, expires, authority, serial});
    return all;
}

SecretsKeeper::SecretsKeeper(Path folder, const Key& founding, std::shared_ptr<net::CredentialFile> credential)
    : folder_(std::move(folder)), founding_(founding), credential_(std::move(credential)) {
    credential_->retire_before(read_oldest_authority(folder_));
}

const wire::FolderSecrets& SecretsKeeper::read(const std::vector<std::string>& revoked, const Directory& lists) {
    const auto is_revoked = [&](const net::Identity& holder) {
        if (holder.rights == net::Rights::gateway) return holder.returns < departures_of(lists, holder.address);
        return holder.is_client() && std::ranges::count(revoked, revoked_name(holder.name)) > 0;
    };
    if (writing_.valid() && writing_.wait_for(0s) == std::future_status::ready) failure_ = writing_.get();
    secrets_.warning = failure_.empty() ? credential_->warning(is_revoked) : failure_;
    secrets_.certificates = for_the_wire(credential_->certificates(is_revoked));
    // A file that is being written may not be synced yet.
    if (writing_.valid()) return secrets_;
    try {
        secrets_.oldest_authority = read_oldest_authority(folder_);
        secrets_.keys = read_keys(folder_, founding_);
    } catch (const std::runtime_error& error) {
        secrets_.keys = {};
        secrets_.warning = error.what();
    }
    return secrets_;
}

void SecretsKeeper::write(const wire::Renewal& wanted) {
    if (writing_.valid()) return;
    const bool renews_credential = !wanted.credential.empty() && wanted.credential != credential_->current().pem;
    const std::uint32_t oldest_authority = credential_->oldest_authority();
    const bool has_all =
        wanted.keys <= std::min(secrets_.keys, written_) && oldest_authority <= secrets_.oldest_authority;
    if (has_all && !renews_credential && failure_.empty()) return;
    written_ = wanted.keys;
    writing_ = std::async(std::launch::async,
                          [=, folder = folder_, founding = founding_, credential = credential_]() -> std::string {
                              try {
                                  write_oldest_authority(folder, oldest_authority);
                                  write_keys(folder, founding, wanted.keys);
                                  if (!renews_credential) return {};
                                  credential->check({wanted.credential});
                                  net::write_private_file(credential->path(), wanted.credential);
                                  return {};
                              } catch (const std::exception& error) {
                                  return std::string("it can't keep a renewed key or credential: ") + error.what();
                              }
                          });
}

}  // namespace punctual::live
