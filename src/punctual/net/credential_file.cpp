#include "punctual/net/credential_file.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "punctual/net/files.hpp"

namespace punctual::net {
namespace {

/// Every link asks twice a second, and a gateway may have hundreds.
constexpr Duration reading_gap = 200ms;

Credential read_credential(const std::filesystem::path& path) {
    using std::filesystem::perms;
    Credential credential{read_file(path)};
    if ((status(path).permissions() & perms::others_all) != perms::none)
        throw std::runtime_error("every user of this machine may use it: run chmod 600 on it");
    return credential;
}

}  // namespace

CredentialFile::CredentialFile(const std::filesystem::path& path)
    : path_(absolute(path)), current_(read_credential(path)), own_(facts_of(current_)) {}

void CredentialFile::check(const Credential& renewed) {
    const std::scoped_lock lock(mutex_);
    const CertificateFacts facts = facts_of(renewed);
    if (!is_whole(renewed)) throw std::runtime_error("it is cut short");
    if (!of_one_plant(renewed, current_)) throw std::runtime_error("it is another plant's");
    if (!facts.holder.is_same_holder(own_.holder)) throw std::runtime_error("it has another name or other rights");
    if (facts.authority < own_.authority) throw std::runtime_error("it is from an earlier authority");
}

Credential CredentialFile::current() {
    const std::scoped_lock lock(mutex_);
    if (machine_now() < read_at_ + reading_gap) return current_;
    read_at_ = machine_now();
    try {
        if (Credential read = read_credential(path_); read.pem != current_.pem) {
            check(read);
            own_ = facts_of(read);
            current_ = std::move(read);
        }
        trouble_.clear();
    } catch (const std::exception& error) {
        trouble_ =
            fmt::format("it goes on with the credential that it had, and not {}: {}", path_.string(), error.what());
    }
    return current_;
}

std::vector<CertificateFacts> CredentialFile::certificates() {
    const std::scoped_lock lock(mutex_);
    current();
    std::vector all{own_};
    for (const auto& [link, certificate] : peers_) all.push_back(certificate);
    return all;
}

std::string CredentialFile::warning() {
    const std::scoped_lock lock(mutex_);
    const std::vector<CertificateFacts> all = certificates();
    if (!trouble_.empty()) return trouble_;
    const CertificateFacts& first = *std::ranges::min_element(all, {}, &CertificateFacts::expires);
    if (first.expires < utc_now() + expiry_notice) {
        return fmt::format(
            "the certificate of {} {} on {}: run `punctual renew certificates`, and copy what that names",
            first.holder.name, first.expires < utc_now() ? "expired" : "expires", date_of(first.expires));
    }
    const auto [oldest, newest] = std::ranges::minmax_element(all, {}, &CertificateFacts::authority);
    if (oldest->authority == newest->authority) return {};
    return fmt::format("the certificate of {} is from an earlier authority: copy its new credential.pem to its machine",
                       oldest->holder.name);
}

void CredentialFile::note_peer(const void* link, CertificateFacts certificate) {
    const std::scoped_lock lock(mutex_);
    peers_[link] = std::move(certificate);
}

void CredentialFile::forget_peer(const void* link) {
    const std::scoped_lock lock(mutex_);
    peers_.erase(link);
}

}  // namespace punctual::net
