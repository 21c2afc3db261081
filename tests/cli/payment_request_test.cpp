#include "cli/payment_request.hpp"

#include <gmock/gmock.h>

#include <boost/json.hpp>
#include <fstream>

#include "larkspur/tx_id.hpp"

namespace larkspur {
namespace {

boost::json::array request_vectors(std::string_view kind) {
  std::ifstream in(LARKSPUR_SOURCE_DIR "/tests/data/request-vectors.json");
  return boost::json::parse(std::string(std::istreambuf_iterator<char>(in), {})).at(kind).as_array();
}

TEST(PaymentRequest, ReadsThePublishedExamples) {
  for (const boost::json::value& vector : request_vectors("valid")) {
    const auto read = PaymentRequest::parse(vector.at("text").as_string());
    ASSERT_TRUE(read) << vector;
    const boost::json::value amount =
        read->amount ? boost::json::value(std::to_string(*read->amount)) : nullptr;
    EXPECT_EQ(amount, vector.at("amount")) << vector;
    EXPECT_EQ(read->payee, vector.at("payee").as_string().c_str()) << vector;
    EXPECT_EQ(to_hex(Bytes(read->memo.begin(), read->memo.end())), vector.at("memo").as_string().c_str())
        << vector;
  }
}

TEST(PaymentRequest, NamesTheFaultOfEachWrongOne) {
  for (const boost::json::value& vector : request_vectors("invalid")) {
    const auto read = PaymentRequest::parse(vector.at("text").as_string());
    ASSERT_FALSE(read) << vector;
    EXPECT_THAT(read.error(), testing::HasSubstr(vector.at("error").as_string().c_str())) << vector;
  }
}

}  // namespace
}  // namespace larkspur
