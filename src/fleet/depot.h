// How an edition gets to a relay, from an operator or from another relay alike. The giver offers the head,
// the relay's depot names the chunks that it lacks, and the giver sends those. Chunks that have come are
// kept, so any giver can go on where another broke off. Neither end knows of sockets.
// Revocations and changes of keys also travel alone, since one from an older folder is in no edition.
#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "fleet/city_history.h"
#include "fleet/earlier_keys.h"
#include "fleet/edition.h"

namespace sidelink::fleet {

// A call sends one request to a depot, and gives its answer.
using DepotCall = std::function<Result<std::string>(const std::string&)>;

// Any thread may call it.
class Depot {
 public:
  struct Calls {
    std::function<wire::Trust()> trust;
    std::function<Result<>(const std::shared_ptr<const Edition>&)> take;  // puts it to use, or refuses it
    std::function<void()> on_change;
    std::function<EditionId()> city_in_use;
    std::function<Result<>(const wire::Trust&)> take_records;
    std::function<Result<bool>()> saved;  // whether all that was taken is on the disk by now
    std::function<Layout()> layout_in_use{};
  };

  Depot(Editions held, Calls calls) : calls_(std::move(calls)), held_(std::move(held)) {}

  Result<std::string> answer(uint64_t giver, std::string_view request, Instant now);
  Editions held() const;  // but for settings whose signer has been revoked, which any others may replace
  // Takes the records that only the peer has, and gives it those that it lacks.
  Result<> merge_records(SiteId peer, const DepotCall& call);

 private:
  struct Arrival {
    std::mutex mutex;
    Head head;
    std::map<wire::Digest, Chunk> chunks;  // null until it has come
    uint64_t giver = 0;
    Instant heard = kLongAgo;
  };

  Result<Bytes> on_offer(uint64_t giver, ByteReader& in, Instant now);
  Result<Bytes> on_chunks(uint64_t giver, ByteReader& in, Instant now);
  Result<Bytes> on_records(ByteReader& in) const;
  Result<Bytes> on_read(ByteReader& in) const;
  Result<Bytes> go_on(Arrival& arrival);
  bool must_wait(uint64_t giver, const Head& head);
  void note_refusal(const Edition& of_city);

  const Calls calls_;
  std::array<Arrival, kParts.size()> arrivals_;
  mutable std::mutex mutex_;
  Editions held_;
  std::map<uint64_t, EditionId> cities_offered_;  // by each giver, if newer than the one that is held
  EditionId city_excused_{};                      // it was refused, but not as an older folder's
  // Both digests when a merge last gave that peer nothing. Sets can differ for good, by a record that one end
  // does not believe or need.
  std::map<SiteId, std::string> in_vain_;
};

bool asks_only_for_records(
    std::string_view request);  // or for the edition ids that say whether there are new ones
bool asks_only_for_settings(std::string_view request);
bool ends_a_delivery(std::string_view request);

// Takes the records of a relay that we have dialled. An earlier fleet key's revocations count only if that
// relay has all our changes of keys, since one that lacks them may be following a thief of that key.
void take_from_peer(wire::Trust& trust, const std::vector<Bytes>& theirs);

// The giver's end.
Result<EditionIds> edition_ids_at(const DepotCall& call);
Result<EditionIds> edition_ids_in_use_at(const DepotCall& call);  // its city may have come as a file
Result<Layout> layout_in_use_at(const DepotCall& call);
Result<bool> is_saved_at(const DepotCall& call);
Result<wire::Slips> site_slips_at(const DepotCall& call);
Result<std::vector<Bytes>> records_at(const DepotCall& call);
// It checks the signature.
Result<Edition> edition_at(const DepotCall& call, Part part, const wire::FleetKey& root);
// False if another giver is at work there, or if `wanted` has turned false.
Result<bool> hand_over(const Edition& edition, const DepotCall& call, const std::function<bool()>& wanted);
// From a city file that is not to be used. Its changes of keys stay behind.
Result<> hand_over_revocations(const wire::Trust& trust, const DepotCall& call,
                               const EarlierKeys& earlier = {});

}  // namespace sidelink::fleet
