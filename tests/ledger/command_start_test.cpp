// What a command reads of the fleet's list of credentials.
#include <gmock/gmock.h>

#include "base/file.h"
#include "support/scratch_folder.h"
#include "wire/credential_list.h"
#include "wire/fleet.h"

namespace sidelink::wire {
namespace {

class ListWithoutCars : public testing::Test {
 protected:
  static constexpr uint32_t kCars = 3000;  // more than one read takes

  ListWithoutCars() {
    Credential car = fleet_.issue(Role::kCar, 1, entropy_).credential;
    for (; car.id <= kCars; ++car.id) list_.add(car);
    for (const Role role : {Role::kRelay, Role::kOperator, Role::kReader})
      list_.add(fleet_.issue(role, 1, entropy_).credential);
  }

  Result<CredentialList> read(const std::string& text) const {
    return write_file_atomically(folder_ / "list", text).and_then([&] {
      return load_list_without_cars(folder_ / "list");
    });
  }

  void expect_all_but_cars(const CredentialList& found) const {
    for (const Role role : {Role::kRelay, Role::kOperator, Role::kReader}) {
      ASSERT_NE(found.find(role, 1), nullptr);
      EXPECT_EQ(found.find(role, 1)->credential, list_.find(role, 1)->credential);
    }
    EXPECT_EQ(found.records(), list_.records());
  }

  ScratchFolder folder_;
  SeededEntropy entropy_{1};
  Fleet fleet_{entropy_};
  CredentialList list_;
};

TEST_F(ListWithoutCars, HasEveryOtherLineAndEveryRecord) {
  EXPECT_EQ(read(to_csv(list_)).value().members().size(), 3);
  std::vector<Bytes> records;
  for (uint8_t number = 0; number < 250; ++number) records.push_back({number, 1, 2});
  list_.set_records(records);
  const CredentialList found = read(to_csv(list_)).value();
  expect_all_but_cars(found);
  EXPECT_LT(found.members().size(), 10);
}

using LongList = ListWithoutCars;

TEST_F(LongList, IsReadInPartsAsItWouldBeWholeAndADamagedLineIsNamed) {
  constexpr uint32_t kManyCars = 90'000;  // more than all threads take at once
  for (Credential car = list_.find(Role::kCar, 1)->credential; car.id <= kManyCars; ++car.id) list_.add(car);
  list_.set_records({{1, 2}, {3, 4}});
  std::string text = to_csv(list_);
  ASSERT_TRUE(write_file_atomically(folder_ / "list", text.substr(0, text.size() - 1)));
  EXPECT_TRUE(to_csv(load_credential_list(folder_ / "list").value()) == text);

  text.erase(text.find("car,80000,") + 40, 1);
  ASSERT_TRUE(write_file_atomically(folder_ / "list", text));
  const auto line = 1 + std::ranges::count(text.substr(0, text.find("car,80000,")), '\n');
  EXPECT_THAT(load_credential_list(folder_ / "list").error().message,
              testing::HasSubstr(fmt::format("list:{}:", line)));
}

TEST_F(ListWithoutCars, ReadsFilesThatWereJoinedOrSavedOtherwise) {
  const std::string text = to_csv(list_);
  std::string semicolons = text;
  std::ranges::replace(semicolons, ',', ';');
  for (const std::string& each :
       {text + text, text.substr(0, text.size() - 1), std::string(kByteOrderMark) + text, semicolons})
    expect_all_but_cars(read(each).value());
}

TEST_F(ListWithoutCars, NamesTheLineThatIsDamaged) {
  const std::string text = to_csv(list_);
  EXPECT_THAT(read(text.substr(0, text.size() - 20)).error().message,
              testing::HasSubstr(fmt::format("list:{}:", kCars + 4)));
}

TEST_F(LongList, ItsEndsHaveAllThatACommandNeeds) {
  for (Credential car = list_.find(Role::kCar, 1)->credential; car.id <= 4 * kCars; ++car.id) list_.add(car);
  list_.set_records({{1, 2}, {3, 4}});
  std::string text = to_csv(list_);
  text.replace(text.find("car,6000,"), 3, "bus,");
  EXPECT_FALSE(read(text).has_value());
  expect_all_but_cars(load_list_without_cars(folder_ / "list", ListPart::kEnds).value());
}

}  // namespace
}  // namespace sidelink::wire
