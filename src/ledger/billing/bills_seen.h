// What earlier sure bills on this machine gave. No such figure ever falls, so a lower one shows a loss which
// no relay can see, as when every disk was lost or put back at once.
//
// It keeps each shard's total for each day. New bytes would hide a loss in a day that is still running, so
// for such a day it also keeps each stream's, and each leg's if the shard has few streams. For an older open
// day it keeps each car's. Adjustments are kept apart. Closing can move undated ones to another day, so a day
// in which some were due keeps the shard's total of undated bytes instead.
//
// A day that was closed while the relays lacked bytes has them made up by later days' adjustments. What
// a day gains or loses by being closed again, the adjustments after it must lose or gain.
//
// The file has a checksum, and a line for each day, with its date and a number for each shard. Further lines
// have the streams, the cars or the adjustments of one shard's day.
#pragma once

#include <filesystem>
#include <set>

#include "ledger/query/query.h"

namespace sidelink::ledger {

class BillsSeen {
 public:
  // A file that is missing has seen nothing. One that is damaged or cannot be read is an error.
  static Result<BillsSeen> load(const std::filesystem::path& path);
  // Keeps the higher of its own figures and the file's.
  Result<> save(const std::filesystem::path& path) const;

  // The figures are those of whole shards, for the days and the shards of a filter. A bill with a filter that
  // covers shards gives them to add(), if it is read by car and day. For any other they are read apart.
  static bool covers_shards(const Filter& filter) { return !filter.car && !filter.site && !filter.stream; }
  void add(const BillLine& line);
  Result<> read_totals(const Layout& layout, const Filter& filter, const AskSite& ask, size_t threads);
  // After the totals: the streams and the undated bytes that are to be kept, or that `earlier` has kept.
  Result<> read_details(const BillsSeen& earlier, Day today, const Layout& layout, const Filter& filter,
                        const AskSite& ask, size_t threads);

  // The bytes that these figures lack of earlier ones, by day.
  std::map<Day, uint64_t> shortfall(const BillsSeen& earlier, const Filter& filter) const;
  // What one shard lacks of these figures, in the first day of the filter for which no recorded loss explains
  // it. A day that is being closed has no bill, and is compared all the same.
  Result<std::map<Day, uint64_t>> find_shortfall(Day today, const Layout& layout, const Filter& filter,
                                                 Shard shard, const AskSite& ask) const;

 private:
  // A hash of the car and the stream, and its bytes. They ascend.
  using Streams = std::vector<std::pair<uint64_t, uint64_t>>;

  struct Figures {
    uint64_t bytes = 0;        // without adjustments
    uint64_t adjustments = 0;  // those that stay in this day
    uint64_t as_of = 0;        // when the newest of the statements that they rest on was made
    uint64_t undated = 0;      // the whole shard's, in whichever day they are billed
    Streams streams{};
    bool by_leg = false;  // the hashes are of the site too
    Streams cars{};       // by their numbers

    // These are not in the file.
    bool open = false;
    bool streams_read = false;
    std::map<uint64_t, uint64_t> lacking_in_streams{};
    std::map<uint64_t, uint64_t> lacking_in_cars{};
    uint64_t later_bytes = 0;        // of this day's entries, which later days bill. Read only if it is short
    uint64_t later_adjustments = 0;  // the same for earlier days' entries
    int64_t restated = 0;            // what earlier days have gained since then by being closed again

    bool take_adjustments(const std::vector<BillLine>& lines);
    Result<> read_streams(const std::vector<BillLine>& lines, const Figures& before, bool keep,
                          const Layout& layout, Question question, const AskSite& ask);
    uint64_t lack_of_bytes(const Figures& before) const;
    uint64_t lack_of_adjustments(const Figures& before) const;
  };
  using Days = std::map<Day, Figures>;

  bool parse(const std::vector<std::string>& words);  // of one line
  std::string text() const;
  const Figures& figures_of(Shard shard, Day day) const;
  Result<> read_shard_details(const BillsSeen& earlier, Day today, const Layout& layout, const Filter& filter,
                              Shard shard, const AskSite& ask);
  Result<> read_cars(const BillsSeen& earlier, Day today, const Layout& layout, const Filter& filter,
                     Shard shard, const AskSite& ask);
  Result<> read_what_was_restated(const BillsSeen& earlier, const Layout& layout, const Filter& filter,
                                  Shard shard, const AskSite& ask);
  Result<> read_what_moved_on(const BillsSeen& earlier, const std::vector<Day>& short_days,
                              const Layout& layout, Shard shard, const AskSite& ask);

  std::vector<Days> shards_ = std::vector<Days>(kShards);
};

}  // namespace sidelink::ledger
