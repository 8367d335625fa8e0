// Which site a car goes by once its own has left the city.
#include "node/car/links/site_choice.h"

#include <gtest/gtest.h>

namespace sidelink::node {
namespace {

TEST(SiteChoices, TheCarsOfARetiredSiteStayTogetherBesideIt) {
  for (const bool placed : {true, false}) {
    wire::City city{.sites = wire::grid_sites(16)};
    if (!placed) city.sites.front().position.reset();
    city.retired = {city.sites.front()};
    city.sites.erase(city.sites.begin());
    const SiteId first = SiteChoice(CarId{1}, SiteId{0}).site(city);
    EXPECT_EQ(std::ranges::count(city.retired[0].neighbours, first), 1);
    for (uint32_t car = 2; car < 9; ++car) EXPECT_EQ(SiteChoice(CarId{car}, SiteId{0}).site(city), first);
  }
}

}  // namespace
}  // namespace sidelink::node
