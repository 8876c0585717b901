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
    : path_(absolute(path)),
      taken_(read_credential(path).pem),
      current_{taken_},
      own_(facts_of(current_)),
      oldest_authority_(net::oldest_authority(current_)) {}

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
    if (machine_now() >= read_at_ + reading_gap) read();
    return current_;
}

void CredentialFile::read() {
    read_at_ = machine_now();
    try {
        if (const Credential found = read_credential(path_); found.pem != taken_) {
            check(found);
            current_ = net::oldest_authority(found) < oldest_authority_ ? without_former_authority(found) : found;
            own_ = facts_of(current_);
            oldest_authority_ = net::oldest_authority(current_);
            taken_ = found.pem;
        }
        trouble_.clear();
    } catch (const std::exception& error) {
        trouble_ =
            fmt::format("it goes on with the credential that it had, and not {}: {}", path_.string(), error.what());
    }
}

std::uint32_t CredentialFile::oldest_authority() {
    const std::scoped_lock lock(mutex_);
    return oldest_authority_;
}

bool CredentialFile::retire_before(std::uint32_t generation) {
    const std::scoped_lock lock(mutex_);
    if (generation > oldest_authority_) read();
    if (std::min(generation, own_.authority) <= oldest_authority_) return false;
    current_ = without_former_authority(current_);
    oldest_authority_ = own_.authority;
    return true;
}

std::vector<CertificateFacts> CredentialFile::certificates(const Ignored& ignored) {
    const std::scoped_lock lock(mutex_);
    current();
    std::vector all{own_};
    for (const auto& [link, peer] : peers_) {
        if (!ignored || !ignored(peer.certificate.holder)) all.push_back(peer.certificate);
    }
    return all;
}

std::string CredentialFile::warning(const Ignored& ignored) {
    const std::scoped_lock lock(mutex_);
    const std::vector<CertificateFacts> all = certificates(ignored);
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

void CredentialFile::note_peer(const void* link, CertificateFacts certificate, std::function<void()> end_if_retired) {
    const std::scoped_lock lock(mutex_);
    peers_[link] = {std::move(certificate), std::move(end_if_retired)};
}

void CredentialFile::forget_peer(const void* link) {
    const std::scoped_lock lock(mutex_);
    peers_.erase(link);
}

void CredentialFile::end_retired_links() {
    const std::scoped_lock lock(mutex_);
    // A link's end may destroy that link, and others too.
    for (const auto& [link, peer] : std::map(peers_)) {
        if (peers_.contains(link)) peer.end_if_retired();
    }
}

}  // namespace punctual::net
