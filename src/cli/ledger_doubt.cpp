// sidelink ledger doubt: an operator's word on how far a loss past the cover reaches.
#include "cli/ledger_options.h"
#include "cli/operator_files.h"
#include "ledger/billing/reported_loss.h"
#include "ledger/query/silent_sites.h"
#include "node/io/clock.h"

namespace sidelink::cli {
namespace {

using namespace ledger;

struct Options {
  std::string until;
  std::string instead_of;
};

Result<Day> parse_day(const std::string& text) {
  return parse_period(text).and_then([&](const Period& period) -> Result<Day> {
    if (period.first != period.last || !is_plausible(period.first))
      return fail("{} is not a day like 2027-01-05, from 2025 to 2099", text);
    return period.first;
  });
}

int take_the_operators_word(const Layout& layout, Day last, const AskSite& ask) {
  const Result<size_t> shards = record_operators_word(layout, last, ask, kShardThreads);
  if (!shards) return unsure(shards.error());
  const Result<size_t> extended = extend_to_every_shard(layout, last, ask, kShardThreads);
  if (!extended) return unsure({extended.error().message + ". Run the command again"});
  if (*shards == 0 && *extended > 0) {
    fmt::print("The loss that reaches {} is now recorded in {} more shards.\n", to_string(last), *extended);
  } else if (*shards == 0) {
    fmt::print("No loss is waiting for its last day: the ledger already has one that reaches {}.\n",
               to_string(last));
  } else {
    fmt::print(
        "Neither the relays nor this machine had seen a loss, so it is recorded on your word. In {0} shards, "
        "the "
        "days up to {1} stay lower bounds, unless they were closed before {1}. Later days are sure.\n",
        *shards, to_string(last));
  }
  return kExitOk;
}

Result<int> name_the_day(const LedgerOptions& shared, Day last, std::optional<Day> instead_of) {
  const auto member =
      instead_of ? load_writer(shared.city, shared.identity) : load_operator(shared.city, shared.identity);
  if (!member) return fail(member.error());
  const QueryClient client(*member->city, member->identity);
  const Layout layout = client.layout();
  SilentSites silent;
  const AskSite ask = silent.asking_last(client.ask());
  Witness witness(witnesses_of(shared.city, member->identity.credential), layout, {});
  if (member->identity.credential.role == wire::Role::kReader) {
    if (const Result<> followed = witness.follow_the_operator(last, ask); !followed)
      return unsure(followed.error());
    const Result<bool> named = is_named_anywhere(layout, last, ask, kShardThreads);
    if (!named) return unsure(named.error());
    if (!*named)
      return unsure({fmt::format(
          "no operator has named {} or a later day, and a reader's key records nothing", to_string(last))});
    fmt::print(
        "A reader's key records nothing. This machine now doubts only the days that the ledger does.\n");
    return kExitOk;
  }
  size_t shards = 0;
  const auto name = [&](Shard shard) { return name_last_day(layout, shard, last, instead_of, ask); };
  Result<> done;
  if (!instead_of) done = witness.give_up_missing_stamps(ask);
  if (done) done = gather_shards({}, kShardThreads, name, [&](bool named) { shards += named ? 1 : 0; });
  if (!done) return unsure({done.error().message + ". Run the command again"});
  if (shards == 0 && instead_of) return fail("no loss has {} as its last day", to_string(*instead_of));
  if (shards == 0) return take_the_operators_word(layout, last, ask);
  if (const Result<size_t> extended = extend_to_every_shard(layout, last, ask, kShardThreads); !extended)
    return unsure({extended.error().message + ". Run the command again"});
  fmt::print("In {} shards, the days up to {} that were open stay lower bounds. Later days are sure again.\n",
             kShards, to_string(last));
  return kExitOk;
}

Result<int> run(const LedgerOptions& shared, const Options& options) {
  const Result<Day> last = parse_day(options.until);
  if (!last) return fail(last.error());
  // The day can never be moved back, so a slip of the finger must not put years in doubt.
  if (const Day today = day_of(node::Clock().wall()); *last > today + kOneDay)
    return fail("{} has not begun; it is {} in UTC", options.until, to_string(today));
  if (options.instead_of.empty()) return name_the_day(shared, *last, std::nullopt);
  return parse_day(options.instead_of).and_then([&](Day before) -> Result<int> {
    if (*last <= before) return fail("the last day in doubt can only be moved to a later one");
    return name_the_day(shared, *last, before);
  });
}

}  // namespace

LedgerAction add_doubt(CLI::App& parent, LedgerOptions& shared) {
  const auto options = std::make_shared<Options>();
  CLI::App* app =
      add_action(parent, "doubt", "Name the last day in doubt, after more disks were lost than covered",
                 "--until 2027-01-05");
  app->add_option("--until", options->until, "The last UTC day on which the lost disks can have been in use")
      ->required();
  app->add_option("--instead-of", options->instead_of, "A day that was named before, and was too early");
  add_operator(*app, shared);
  for (const char* other : {"--backup", "--period", "--from", "--to"})
    app->excludes(parent.get_option(other));
  return {app, [options, &shared] { return run(shared, *options); }};
}

}  // namespace sidelink::cli
