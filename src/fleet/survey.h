// What the relays have, as against a fleet's folder, before anything is delivered.
#pragma once

#include <condition_variable>
#include <thread>

#include "fleet/depot.h"

namespace sidelink::fleet {

using Depots = std::map<SiteId, DepotCall>;

// Of the relays that answer, all together.
struct Fleetwide {
  std::vector<EditionIds> edition_ids;  // each with the city that is in use, which may have come as a file
  std::vector<Bytes> records;
  uint32_t city_version_max = 0;
  bool city_is_ahead = false;  // or may be
  bool is_guess = false;       // nothing shows whether the folder comes from their newest city
};

// It begins to ask them all at once. A revocation must not wait for a few that are dead. But the first to
// answer may have missed a change, so it waits for as many as are `wanted`.
class Survey {
 public:
  // Relays whose credentials have lapsed are asked, as a `last_resort`, only if no other answers.
  Survey(Depots relays, Depots last_resort, size_t wanted = 1);

  // `applied` is the city that its folder last applied.
  Fleetwide compare_with(const wire::City& city, const std::optional<wire::City>& applied = {});
  Result<wire::Slips> newest_sites();
  std::vector<DepotCall> holders_of(Part part);  // one relay for each edition of it
  bool has_answered(SiteId site) { return answers().contains(site); }

 private:
  void ask_all();
  void ask(SiteId site);
  std::map<SiteId, EditionIds> answers();

  Depots relays_;
  Depots last_resort_;
  const size_t wanted_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<SiteId, EditionIds> answers_;
  size_t ended_ = 0;
  bool waited_ = false;  // for stragglers
  std::vector<std::jthread> threads_;
};

// Gives each relay the revocations, and nothing else. Names those that lack one in the end, and why.
std::map<SiteId, std::string> give_revocations(const wire::Trust& trust, const EarlierKeys& earlier,
                                               const Depots& relays);

bool is_ahead(const EditionId& theirs, const EditionId& ours);

}  // namespace sidelink::fleet
