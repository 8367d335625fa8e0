#include "fleet/inquiry.h"

#include "wire/city_file.h"

namespace sidelink::fleet {

std::vector<SiteId> peers_to_ask(const wire::City& city, SiteId own, uint64_t seed) {
  std::vector<SiteId> peers;
  for (const auto* sites : {&city.sites, &city.retired}) {
    for (const wire::Site& site : *sites) {
      if (site.id != own && !city.trust.revoked(wire::Role::kRelay, raw(site.id), site.key_serial))
        peers.push_back(site.id);
    }
  }
  std::ranges::sort(peers, {}, [seed](SiteId peer) { return mix(seed + raw(peer)); });
  const std::vector<SiteId>& near = city.find_relay(own)->neighbours;
  std::ranges::stable_partition(peers, [&](SiteId peer) { return std::ranges::count(near, peer) > 0; });
  return peers;
}

Inquiry::Inquiry(const wire::City& city, std::vector<SiteId> peers, std::function<DepotCall(SiteId)> connect)
    : own_trust_(city.trust),
      own_digest_(wire::digest_of(city)),
      peers_(std::move(peers)),
      connect_(std::move(connect)),
      findings_{city.trust} {
  const std::scoped_lock lock(mutex_);
  for (; asking_ < std::min(peers_.size(), kAskedAtOnce); ++asking_)
    threads_.emplace_back([this] { ask_until_heard(); });
}

Inquiry::Findings Inquiry::findings(Duration silence_wait, Duration records_wait) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, silence_wait, [&] { return asking_ == 0; });
  next_peer_ = peers_.size();
  changed_.wait_for(lock, records_wait, [&] { return unread_ == 0; });
  over_ = true;
  findings_.cut_short = asking_ > 0;
  changed_.notify_all();
  return findings_;
}

void Inquiry::ask_until_heard() {
  std::unique_lock lock(mutex_);
  for (bool heard = false; !heard && next_peer_ < peers_.size();) {
    const SiteId peer = peers_[next_peer_++];
    lock.unlock();
    heard = ask(peer);
    lock.lock();
    if (heard) ++findings_.peers_heard;
  }
  --asking_;
  changed_.notify_all();
}

bool Inquiry::ask(SiteId peer) {
  const DepotCall call = connect_(peer);
  const Result<EditionIds> in_use = edition_ids_in_use_at(call);
  if (!in_use) return false;
  const uint64_t digest = (*in_use)[raw(Part::kCity)].digest;
  std::unique_lock lock(mutex_);
  if (digest == own_digest_) return true;

  Holders& holders = by_digest_[digest];
  const auto enough = [&] { return holders.read == Holders::kReadsEnough; };
  ++unread_;
  changed_.wait(lock,
                [&] { return over_ || enough() || holders.read + holders.reading < Holders::kReadsEnough; });
  bool heard = enough();
  if (!heard && !over_) {
    ++holders.reading;
    lock.unlock();
    heard = read_records(call);
    lock.lock();
    --holders.reading;
    if (heard) ++holders.read;
  }
  --unread_;
  changed_.notify_all();
  return heard;
}

// As with a file, nothing is taken that comes with news from a fleet key which is known to be retired.
bool Inquiry::read_records(const DepotCall& call) {
  const Result<std::vector<Bytes>> records = records_at(call);
  if (!records) return false;
  wire::Trust theirs = own_trust_;
  take_from_peer(theirs, *records);
  const std::scoped_lock lock(mutex_);
  if (!findings_.trust.doubts(theirs)) findings_.trust.catch_up_with(theirs);
  return true;
}

}  // namespace sidelink::fleet
