#include "node/car/parts/membership.h"

#include <spdlog/spdlog.h>

#include "node/car/parts/car_status.h"
#include "node/io/ask.h"
#include "node/io/ask_disk.h"
#include "node/service/clock_monitor.h"
#include "node/service/metrics.h"
#include "node/service/monitoring.h"
#include "wire/radio_keys.h"

namespace sidelink::node {

void MembershipPart::mark_signed_city(const std::filesystem::path& data, const MemberFiles& files) {
  const auto mark = [data, files] {
    note_signed_city(data, files);
    return true;
  };
  if (files.signed_city_unasked) ask_disk(mark, false);
}

Result<MemberFiles> MembershipPart::load(const CarConfig& config) {
  const auto add_learnt = [&](wire::Trust& trust) {
    const auto read = [data = config.member.data] { return stored_revocations(data); };
    for (const Bytes& record : ask_disk(read, std::vector<Bytes>())) trust.apply_revocations(record);
  };
  Result<MemberFiles> member_files =
      load_member_files(config.member, wire::Role::kCar, Clock().wall(), nullptr, add_learnt);
  if (!member_files) return fail(member_files.error());
  if (config.site && member_files->city->find(*config.site) == nullptr) {
    // On a car that has driven before, the site has been retired since, and nobody is there to mend the
    // config.
    const auto unknown =
        blame(config.member.file, "site",
              {fmt::format("{} has no site {}", config.member.city.string(), raw(*config.site))});
    const auto has_driven = [data = config.member.data] {
      std::error_code ignored;
      return std::filesystem::exists(data, ignored);
    };
    if (!ask_disk(has_driven, true)) return unknown;
    spdlog::warn("{}; the car chooses another", unknown.value().message);
  }
  return member_files;
}

MembershipPart::MembershipPart(CarBase& car, MemberFiles files, DiskWriter& disk_writer,
                               std::function<void()> on_city)
    : car_(car), disk_writer_(disk_writer), on_city_(std::move(on_city)), member_files_(std::move(files)) {
  judge_radio_keys();
  files_.start();
}

void MembershipPart::follow_renewals() {
  if (const auto& renewal = car_.process->core().renewal()) keep_renewal(*renewal);
  follow_late_renewal();
  judge_radio_keys();
}

void MembershipPart::follow_late_renewal() {
  LateRenewal& late = member_files_.late_renewal;
  if (car_.closing || !late.valid() || !is_answered(late)) return;
  if (late.get().first) {
    if (!std::exchange(late_renewal_seen_, true)) reload_in_background();
    return;
  }
  const auto again = std::make_shared<std::packaged_task<RenewalRead()>>(
      [data = car_.config.member.data, trust = member_files_.city->trust] {
        return read_renewal(data, trust);
      });
  late = again->get_future().share();
  disk_writer_.post([again] { (*again)(); });  // not on the thread of reloads, since it may hang
}

// It is used only once it is on the disk, so the city never hears of a credential that a power cut could
// undo.
void MembershipPart::keep_renewal(const wire::Credential& renewal) {
  disk_writer_.store(car_.config.member.data, renewal, [this, renewal] {
    if (car_.process->core().renewal() != renewal) return;
    member_files_.identity.credential = renewal;
    car_.process->change().set_identity(member_files_.identity);
    spdlog::info("took a renewed credential from its relay, good until {}", text_of(renewal.expiry));
  });
}

void MembershipPart::reload_in_background() {
  if (reload_waits_.exchange(true)) return;
  files_.loop().post([this] {
    reload_waits_ = false;
    log_reload(reload());
  });
}

Result<> MembershipPart::reload() {
  EventLoop& loop = car_.network.loop();
  const MemberFiles running = ask(loop, [&] {
    MemberFiles files = member_files_;
    const auto with_learnt = std::make_shared<wire::City>(*files.city);
    with_learnt->trust.catch_up_with(car_.process->core().trust());
    files.city = with_learnt;
    return files;
  });
  const Result<MemberFiles> loaded =
      load_member_files(car_.config.member, wire::Role::kCar, car_.clock.wall(), &running);
  if (loaded) mark_signed_city(car_.config.member.data, *loaded);
  ask(loop, [&] {
    reloaded_ = loaded.has_value();
    if (!loaded) return;
    member_files_ = *loaded;
    late_renewal_seen_ = false;
    follow_city();
    if (loaded->identity.credential != running.identity.credential)
      car_.process->change().set_identity(loaded->identity);
  });
  return loaded.map([](const MemberFiles&) {});
}

void MembershipPart::follow_slips() {
  const uint32_t changes = car_.process->core().slip_changes();
  if (std::exchange(slip_changes_, changes) != changes) follow_city();
}

void MembershipPart::follow_city() {
  car_.city = std::make_shared<const wire::City>(car_.process->core().slips().laid_over(*member_files_.city));
  on_city_();
}

void MembershipPart::report(CarStatus& status) const {
  status.settings_version = car_.process->core().slips().settings_version();
  status.settings = car_.process->core().settings();
  status.month = car_.process->core().month().status();
}

void MembershipPart::add_metrics(Metrics& out) const {
  out.member_files(member_files_, reloaded_);
  out.gauge("radio_keys_public", "Whether anyone with the city file can read this car's offers",
            radio_keys_public_);
}

void MembershipPart::judge_radio_keys() {
  const wire::Trust& trust = car_.process->core().trust();
  const std::pair grounds(credential().signature, trust.keys());
  if (std::exchange(radio_judged_by_, grounds) == grounds) return;
  const std::optional<wire::RadioKeys> own = wire::RadioKeys::of_car(member_files_.identity, trust);
  if (!own) return;
  const bool are_public = own->chains.at(own->in_use(credential(), trust)).key_of(0) ==
                          wire::RadioKeys::of_city(trust.root()).chains[0].key_of(0);
  if (!std::exchange(radio_keys_public_, are_public) && are_public)
    spdlog::warn(
        "anyone with the city file can follow this car on the radio, since the fleet's key is from release "
        "0.7.0 or before. Rotate that key once, as docs/security.md says");
}

}  // namespace sidelink::node
