// An edition is one version of something that the fleet delivers to its relays. It is cut into chunks, and
// the fleet's key signs a head that lists their hashes. So anyone may pass it on, and a relay that has an
// earlier edition needs only the chunks that differ.
#pragma once

#include <memory>

#include "wire/credential_list.h"
#include "wire/fleet.h"
#include "wire/slips.h"

namespace sidelink::fleet {

// In the order of delivery: revocations and fleet keys first, and the largest last.
enum class Part : uint8_t { kCity, kSettings, kSites, kCredentials };
inline constexpr std::array kParts{Part::kCity, Part::kSettings, Part::kSites, Part::kCredentials};
std::string_view name_of(Part part);

inline constexpr size_t kChunkBytesMax = 128 << 10;

struct EditionId {
  uint32_t version = 0;  // 0: there is no edition
  uint64_t digest = 0;

  friend bool operator==(const EditionId&, const EditionId&) = default;
};
using EditionIds = std::array<EditionId, kParts.size()>;

struct Head {
  Part part{};
  EditionId id;
  wire::PublicKey root{};
  std::vector<Bytes> key_records;  // for a relay that has missed a rotation, and last any signer_slip()
  WallTime expiry_max{};           // of its credentials; for settings, their date
  std::vector<wire::Digest> hashes;
  wire::Signature signature{};
};
void put_head(ByteWriter& out, const Head& head);
Head get_head(ByteReader& in);  // check the reader's ok() afterwards
Result<> check_head(const Head& head, wire::Trust trust);
std::optional<wire::Credential> signer_of(const Head& head);  // the operator, if it is not the fleet's key

using Chunk = std::shared_ptr<const Bytes>;

struct Edition {
  Head head;
  std::vector<Chunk> chunks;

  size_t bytes() const;
  void sign(uint32_t version, const wire::Fleet& fleet);
  void sign(uint32_t version, const wire::Identity& signer, const wire::Trust& trust);  // only settings
};
using Editions = std::array<std::shared_ptr<const Edition>, kParts.size()>;  // null where there is none
EditionIds edition_ids_of(const Editions& editions);

// These are not yet signed.
Edition edition_of(const wire::City& city, std::string_view text);
Edition edition_of(Part part, const std::vector<Bytes>& slips);
Edition edition_of(const wire::CredentialList& list);

Result<wire::City> city_in(const Edition& edition);
void add_slips(const Edition& edition, wire::Slips& slips);
wire::CredentialList credentials_in(const Edition& edition);

// The file has the head, and whichever chunks the edition has. One that is not there gives null.
Result<> save_edition(const std::filesystem::path& path, const Edition& edition);
Result<std::shared_ptr<const Edition>> load_edition(const std::filesystem::path& path);

}  // namespace sidelink::fleet
