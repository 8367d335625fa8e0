// A running car's city file and credential: reloading them, and keeping a renewal.
#pragma once

#include "node/car/disk/disk_writer.h"
#include "node/car/parts/car_base.h"

namespace sidelink::node {

class MembershipPart {
 public:
  static Result<MemberFiles> load(const CarConfig& config);
  // Once the car has opened, this notes in its data folder that its city file is signed.
  static void mark_signed_city(const std::filesystem::path& data, const MemberFiles& files);
  // `on_city` is called on the loop's thread whenever CarBase::city has changed.
  MembershipPart(CarBase& car, MemberFiles files, DiskWriter& disk_writer, std::function<void()> on_city);

  // Reads the city file and the identity again. On an error the old ones stay in use.
  Result<> reload();
  void reload_in_background();  // and logs the outcome

  // On the loop's thread.
  const wire::Credential& credential() const { return member_files_.identity.credential; }
  void follow_renewals();
  void follow_slips();
  void report(CarStatus& status) const;
  void add_metrics(Metrics& out) const;

  void finish() { files_.finish(); }  // while the loop still runs

 private:
  void judge_radio_keys();
  void follow_city();
  void follow_late_renewal();
  void keep_renewal(const wire::Credential& renewal);

  CarBase& car_;
  DiskWriter& disk_writer_;
  std::function<void()> on_city_;
  // The loop's.
  MemberFiles member_files_;
  uint32_t slip_changes_ = 0;
  bool reloaded_ = true;
  bool late_renewal_seen_ = false;  // a reload has been started for it
  std::pair<wire::Signature, std::vector<wire::FleetKey>> radio_judged_by_;
  bool radio_keys_public_ = false;

  std::atomic<bool> reload_waits_ = false;
  LoopThread files_;
};

}  // namespace sidelink::node
