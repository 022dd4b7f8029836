package io.tidemark.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.admin.UserInfo;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.server.access.TestUsers;
import io.tidemark.server.api.ApiRouter;
import io.tidemark.server.api.StaticFiles;
import io.tidemark.server.api.call.ApiContext;
import io.tidemark.server.api.call.UserSessions;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.ClusterPlan;
import io.tidemark.server.config.Topology;
import io.tidemark.server.config.address.CurrentAddresses;
import io.tidemark.server.config.tuning.Tuning;
import io.tidemark.server.export.ExportRoutes;
import io.tidemark.server.loop.InputBudget;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who may use each route of the API and the console. A route without a row fails the test. */
class RouteAuthorizationTest {
    /** Ends a request that has passed the router's check, before its handler runs. */
    private static final int PERMITTED = 299;

    private static final List<String> PUBLIC_ROUTES = List.of("GET /", "GET /console/{file}");

    private static final Map<String, Set<String>> ROUTES = TestUsers.parseTable("""
            all | GET /openapi.yaml, GET /user, GET /exchange, GET /spreads
            readers | GET /members/{member}/accounts, GET /members/{member}/orders, GET /members/{member}/positions
            readers | GET /members/{member}/fills/{day}, GET /members/{member}/account-profits/{day}
            readers | GET /members/{member}/settled-positions/{day}, GET /members/{member}/order-history
            readers | GET /members/{member}/warnings, GET /members/{member}/usage, GET /members/{member}/order-preview
            operator read_only | GET /warnings
            operator read_only member trader risk viewer | GET /members/{member}, GET /members/{member}/statements/{day}
            operator read_only member trader risk viewer | GET /members/{member}/transfers/{day}
            operator member trader limited_trader risk | POST /members/{member}/cancel-all
            operator read_only risk | GET /members/{member}/users, GET /kill-switches, GET /changes, GET /changes/{key}
            operator risk | POST /members/{member}/users, PUT /members/{member}/users/{user}, DELETE /members/{member}/users/{user}
            operator read_only risk | GET /members/{member}/account-limits
            operator risk | POST /members/{member}/account-limits, POST /members/{member}/account-limits/dry-run
            operator read_only | GET /account-limits
            operator | POST /account-limits, POST /account-limits/dry-run
            readers | GET /members/{member}/protections
            operator read_only | GET /protections
            operator | PUT /products/{product}/price-band, PUT /products/{product}/max-order-value, PUT /members/{member}/rate-limit
            operator | DELETE /products/{product}/price-band, DELETE /products/{product}/max-order-value, DELETE /members/{member}/rate-limit
            operator risk | PUT /members/{member}/users/{user}/token, PUT /members/{member}/token
            operator risk | PUT /kill-switches/{scope}/{id}, GET /ledger-time
            operator read_only | GET /members, GET /users, GET /statements/{day}, GET /limits, GET /leads
            operator read_only | GET /overview/members, GET /overview/gateways, GET /overview/nodes
            operator price_feed | POST /feed-marks
            operator | PUT /products/{product}/mark-source
            operator | POST /users, PUT /users/{user}, DELETE /users/{user}, PUT /users/{user}/token
            operator | POST /members, POST /accounts, POST /members/{member}/deposits, POST /members/{member}/withdrawals
            operator | PUT /members/{member}/close-exemption, POST /members/{member}/gain-releases
            operator | PUT /contracts/{contract}/mark, POST /leads, PUT /products/{product}/mark-volume, POST /mark-confirmations
            operator | PUT /products/{product}/margin-rate, PUT /products/{product}/position-limit
            operator | PUT /products/{product}/max-order-quantity, PUT /products/{product}/halt, PUT /market/halt
            operator | POST /listings, POST /price-limits, POST /settlements, POST /settlements/dry-run
            operator | PUT /spreads, POST /spread-removals, PUT /products/{product}/calendar-charge
            operator | POST /accounts/{account}/liquidations, POST /trade-busts, POST /trades, POST /position-transfers, PUT /accounts/{account}/group
            operator | PUT /accounts/{account}/gateway, POST /account-moves
            """);

    private final Router router = new Router(token -> Optional.ofNullable(TestUsers.USERS_BY_NAME.get(token)));

    @BeforeEach
    void addRoutes(@TempDir Path directory) throws IOException {
        var exchange = new Exchange(ReferenceData.builder()
                .addProduct("P", "0.1", "0", 50, 20)
                .addContract("C", "P", 0, "10", "0.01", "100", "50", "150", "0", 1)
                .addMember(TestUsers.MEMBER, "1000")
                .addAccount("A", TestUsers.MEMBER, 0, "")
                .build());
        Topology topology = ClusterFiles.generate(
                directory,
                ClusterPlan.createLocal(new GroupLayout(1, 1, 1), ClusterPlan.DEFAULT_BASE_PORT, Tuning.DEFAULTS),
                exchange);
        ApiRouter.addRoutes(
                router,
                new ApiContext(
                        new UserSessions(topology, new CurrentAddresses(topology), "", null, new InputBudget(1, 1))),
                topology.nodes().get(0).address(),
                user -> UserInfo.create(user, 0, account -> ""));
        StaticFiles.addRoutes(router);
    }

    @Test
    void eachRouteHasARow() {
        assertThat(router.listRoutes())
                .filteredOn(route -> !PUBLIC_ROUTES.contains(route))
                .map(route -> route.replace(ApiRouter.PREFIX, ""))
                .containsExactlyInAnyOrderElementsOf(ROUTES.keySet());
    }

    @Test
    void eachRouteAdmitsItsUsersForTheirOwnMemberAlone() throws IOException {
        for (Map.Entry<String, Set<String>> row : ROUTES.entrySet()) {
            String route = row.getKey();
            assertThat(readStatus(route, TestUsers.MEMBER, "unknown")).as(route).isEqualTo(401);
            for (String member : List.of(TestUsers.MEMBER, "OTHER")) {
                boolean isOwn = member.equals(TestUsers.MEMBER) || !route.contains("{member}");
                Set<String> permitted = isOwn ? row.getValue() : TestUsers.selectExchangeUsers(row.getValue());
                for (String user : TestUsers.USERS_BY_NAME.keySet()) {
                    assertThat(readStatus(route, member, user))
                            .as("%s for member %s by %s", route, member, user)
                            .isEqualTo(permitted.contains(user) ? PERMITTED : 403);
                }
            }
        }
    }

    @Test
    @SuppressWarnings("NullAway") // No handler runs.
    void onlyAnOperatorExportsALog() throws IOException {
        var exportRouter = new Router(token -> Optional.ofNullable(TestUsers.USERS_BY_NAME.get(token)));
        new ExportRoutes(null, null, 1, null).addRoutes(exportRouter);
        List<String> routes = exportRouter.listRoutes().stream()
                .filter(route -> !route.equals("GET /export/{cluster}"))
                .toList();

        assertThat(routes).hasSize(3);
        for (String route : routes) {
            String path = route.replaceAll("\\{\\w+}", "1").replace("GET ", "");
            assertThat(readStatus(exportRouter, "GET", path, "unknown")).isEqualTo(401);
            for (String user : TestUsers.USERS_BY_NAME.keySet()) {
                assertThat(readStatus(exportRouter, "GET", path, user))
                        .as("%s by %s", route, user)
                        .isEqualTo(user.equals("operator") ? PERMITTED : 403);
            }
        }
    }

    private int readStatus(String route, String member, String token) throws IOException {
        String[] parts =
                route.replace("{member}", member).replaceAll("\\{\\w+}", "1").split(" ", 2);
        return readStatus(router, parts[0], ApiRouter.PREFIX + parts[1], token);
    }

    private static int readStatus(Router router, String method, String path, String token) throws IOException {
        var request = new BasicClassicHttpRequest(method, path);
        request.setHeader("Authorization", "Bearer " + token);
        Consumer<Principal> listener = principal -> {
            throw new HttpException(PERMITTED, "permitted");
        };
        return router.createResponse(request, listener, () -> false).status();
    }
}
