#include "ledger/sqlite/fleet_mark.h"

#include "ledger/sqlite/backup_file.h"
#include "ledger/sqlite/folder.h"
#include "wire/city_file.h"

namespace sidelink::ledger {
namespace {

constexpr const char* kKeptCity = "city-in-use.toml";

}  // namespace

std::optional<wire::City> city_kept_in(const std::filesystem::path& folder) {
  Result<wire::City> city = wire::load_city(folder / kKeptCity);
  return city ? std::optional(std::move(*city)) : std::nullopt;
}

// A file that cannot be read now is checked by whoever opens it later.
Result<> check_fleet_of(const std::filesystem::path& folder, const FleetMark& fleet) {
  const std::filesystem::path file = Folder::file_in(folder);
  if (std::error_code error; !fleet || !std::filesystem::exists(file, error)) return {};
  const auto read_mark = [&] {
    return Result<FleetMark>(LedgerFile(file, Database::Access::kReadAlone).fleet());
  };
  const FleetMark mark = on_file(file, read_mark).value_or(FleetMark());
  if (mark) return mark == fleet ? Result<>() : fail("{}: {}", file.string(), kAnotherFleetsLedger);
  const std::optional<wire::City> kept = city_kept_in(folder);
  if (!kept || kept->trust.root().key == fleet) return {};
  return fail("{}: {}. Only the {} beside it says so; delete that if it is a stray", file.string(),
              kAnotherFleetsLedger, kKeptCity);
}

}  // namespace sidelink::ledger
