#include "punctual/live/gateway/secrets_keeper.hpp"

#include "punctual/live/provisioning/key_files.hpp"

namespace punctual::live {

const wire::FolderSecrets& SecretsKeeper::read() {
    if (writing_.valid() && writing_.wait_for(0s) == std::future_status::ready) failure_ = writing_.get();
    secrets_.warning = failure_.empty() ? credential_->warning() : failure_;
    secrets_.certificates.clear();
    for (const auto& [holder, expires, authority, serial] : credential_->certificates())
        secrets_.certificates.push_back({holder.name, expires, authority, serial});
    try {
        // A file that is being written may not be synced yet.
        if (!writing_.valid()) secrets_.keys = read_keys(folder_, founding_);
    } catch (const std::runtime_error& error) {
        secrets_.keys = {};
        secrets_.warning = error.what();
    }
    return secrets_;
}

void SecretsKeeper::write(const wire::Renewal& wanted) {
    const bool renews_credential = !wanted.credential.empty() && wanted.credential != credential_->current().pem;
    if (writing_.valid()) return;
    if (wanted.keys <= secrets_.keys && !renews_credential) return failure_.clear();
    writing_ = std::async(std::launch::async,
                          [=, folder = folder_, founding = founding_, credential = credential_]() -> std::string {
                              try {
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
