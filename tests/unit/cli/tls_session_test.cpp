#include "runtime/tls_session.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "cli/admin/certificate_authority.h"
#include "node/point_authenticator.h"
#include "runtime/keyed_hash.h"

namespace tillerkv::cli {
namespace {

class TlsSessionTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string directory = testing::TempDir() + "tls-XXXXXX";
    ASSERT_NE(::mkdtemp(directory.data()), nullptr);
    ASSERT_TRUE(create_default_credentials(directory, /*validity_days=*/1));
    client.emplace(TlsContext::load_directory(directory + "/read-only").value(), /*is_accepting=*/false);
    server.emplace(TlsContext::load_directory(directory + "/server").value(), /*is_accepting=*/true);
    std::filesystem::remove_all(directory);
    std::string flight;
    for (TlsSession* session : {&*client, &*server, &*client, &*server}) {
      ASSERT_TRUE(session->continue_handshake(std::exchange(flight, {}), flight));
    }
  }

  std::string encrypt_bytes(std::string_view plaintext) {
    std::string ciphertext;
    EXPECT_TRUE(client->encrypt_bytes(plaintext, ciphertext));
    return ciphertext;
  }

  std::optional<TlsSession> client;
  std::optional<TlsSession> server;
  std::string buffer = std::string(4 * TlsSession::kMaxRecordBytes, '\0');
};

TEST_F(TlsSessionTest, ReportsRolesOfBothEnds) {
  EXPECT_EQ(client->get_peer_role(), Role::server);
  EXPECT_EQ(server->get_peer_role(), Role::read_only);
}

TEST_F(TlsSessionTest, DecryptsRecordsThatArriveByteByByte) {
  const std::string expected(TlsSession::kMaxRecordBytes + 100, 'x');
  std::string plaintext;
  for (const char byte : encrypt_bytes(expected)) plaintext += server->decrypt_bytes({&byte, 1}, buffer).value();
  EXPECT_EQ(plaintext, expected);
}

TEST_F(TlsSessionTest, ReportsDamagedRecordAsRetryable) {
  std::string ciphertext = encrypt_bytes("gold=5");
  ciphertext.back() ^= 1;
  EXPECT_EQ(server->decrypt_bytes(ciphertext, buffer).error().code, ErrorCode::unavailable);
}

TEST_F(TlsSessionTest, ContinuesAcrossKeyUpdate) {
  constexpr std::size_t kOneByteRecordBytes = 23;
  std::size_t update_count = 0;
  for (std::size_t index = 0; index < TlsSession::kRecordsPerKey + 2; ++index) {
    const std::string ciphertext = encrypt_bytes("x");
    update_count += ciphertext.size() > kOneByteRecordBytes;
    ASSERT_EQ(server->decrypt_bytes(ciphertext, buffer).value(), "x");
  }
  EXPECT_EQ(update_count, 1);
}

TEST(PointAuthenticatorTest, AcceptsOnlyUnchangedPointOfSameKey) {
  const ClusterContext context;
  proto::CommitPoint point;
  PointAuthenticator(create_keyed_hash("secret"), context)
      .encode_tagged_point({.version = 7, .epoch = 2, .index = 5}, point);
  PointAuthenticator receiver(create_keyed_hash("secret"), context);
  EXPECT_TRUE(receiver.is_authentic(point));
  EXPECT_FALSE(PointAuthenticator(create_keyed_hash("other secret"), context).is_authentic(point));
  for (const CommitPoint& changed : {CommitPoint{8, 2, 5}, CommitPoint{7, 3, 5}, CommitPoint{7, 2, 6}}) {
    encode_point(changed, point);
    EXPECT_FALSE(receiver.is_authentic(point));
  }
}

TEST(PointAuthenticatorTest, RefusesPointOfOtherInstanceWithSameKey) {
  ClusterContext earlier_context;
  ClusterContext later_context;
  earlier_context.bind_instance(kMinInitialInstanceId);
  later_context.bind_instance(kMinInitialInstanceId + 1);
  PointAuthenticator earlier_node(create_keyed_hash("secret"), earlier_context);
  PointAuthenticator later_node(create_keyed_hash("secret"), later_context);
  proto::CommitPoint point;
  EXPECT_TRUE(later_node.is_authentic(point));
  earlier_node.encode_tagged_point({.version = 7, .epoch = 2, .index = 5}, point);
  EXPECT_TRUE(earlier_node.is_authentic(point));
  EXPECT_FALSE(later_node.is_authentic(point));
}

}  // namespace
}  // namespace tillerkv::cli
