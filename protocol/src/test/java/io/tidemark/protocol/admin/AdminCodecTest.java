package io.tidemark.protocol.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.LedgerRequest.Submit;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.LoggedCommandDecoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdminCodecTest {

    @Test
    void resultShowsMoneyAsDecimalStringsAndParsesToItsDeclaredType() {
        List<HeldFunds> result = List.of(new HeldFunds(3, 1_250, -5));

        byte[] json = AdminJson.write(result);

        assertThat(json).asString(UTF_8).isEqualTo("[{\"member_index\":3,\"idle\":\"12.50\",\"frozen\":\"-0.05\"}]");
        assertThat(AdminJson.readResult(json, new AdminRequest.GetHeldFunds(null)))
                .isEqualTo(result);
    }

    @Test
    void resultOfALaterReleaseCanHaveNewFieldsAndEnumValues() {
        var change = new Change(1, "actor", "key", "description", Change.Status.COMPLETED, "");
        String json = new String(AdminJson.write(change), UTF_8)
                .replace("{", "{\"new_field\":1,")
                .replace("completed", "new_status");

        Change result = AdminJson.readResult(json.getBytes(UTF_8), new LedgerRequest.GetChange("key"));

        assertThat(result.key()).isEqualTo("key");
        assertThat(result.status()).isNull();
    }

    @Test
    void pageOfOrdersSurvivesEncoding() {
        var query = new GatewayQuery.ListOrders("M1", null, Page.Cursor.START);
        var order = new GatewayQuery.OpenOrder("A", 1, "ESH", Side.SELL, Effect.OPEN, TimeInForce.DAY, -15, 2, 1, 99);
        var page = new Page<>(List.of(order), new Page.Cursor(1, 2));

        assertThat(AdminCodec.decodeRequest(AdminJson.write(query))).isEqualTo(query);
        assertThat(AdminJson.readResult(AdminJson.write(page), query)).isEqualTo(page);
    }

    @Test
    void settlementOf2000ContractsFitsInOneLoggedCommand() {
        AdminJson.warmUp(Role.LEDGER);
        Submit request = createSettlement(2_000);

        var buffer = new UnsafeBuffer(AdminCodec.encodeLoggedCommand("operator", request));

        LoggedCommandDecoder command = Messages.wrapDecoder(new LoggedCommandDecoder(), buffer, 0);
        assertThat(command.actor()).isEqualTo("operator");
        assertThat(AdminCodec.decodeLoggedRequest(command)).isEqualTo(request);
    }

    @Test
    void commandWithTooManyRowsIsRefused() {
        assertThatThrownBy(() -> createSettlement(Command.MAX_ROW_COUNT + 1))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("maximum is 100000");
    }

    @Test
    void commandWithoutOptionsHasTheJsonOfTheFirstRelease() {
        assertThat(AdminJson.write(new Command.Settle(1, List.of(), false, false)))
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("{\"type\":\"Settle\",\"trading_day\":1,\"prices\":[]}");
        assertThat(AdminJson.write(new Command.SetMark("X", 0, false)))
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("{\"type\":\"SetMark\",\"contract\":\"X\",\"price\":\"0\"}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "type":"SetMarginRate","product":"ES","margin_rate":"0.00001"    | command.margin_rate: '0.00001' has more
            "type":"SetMarginRate","product":"ES"                            | margin_rate
            "type":"SetMarginRate","product":"ES","margin_rate":null         | margin_rate
            "type":"SetMarginRate","margin_rate":"0.05"                      | product is required
            "type":"SetMaxOrderQuantity","product":"ES","quantity":1.5       | command.quantity
            "type":"SetKillSwitch","scope":"member","id":"M1"                | engaged
            "type":"SetKillSwitch","scope":"firm","id":"M1","engaged":true   | command.scope
            "type":"AddAccounts","accounts":[null]                           | every element of accounts is required
            "type":"Settle","prices":[],"day":1                              | day
            "type":"Delete"                                                  | Delete
            """)
    void malformedCommandIsRefusedWithItsField(String fields, String expectedMessage) {
        byte[] json = ("{\"type\":\"Submit\",\"key\":\"k\",\"command\":{" + fields + "}}").getBytes(UTF_8);

        assertThatThrownBy(() -> AdminCodec.decodeRequest(json))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    /** A logged command that cannot be decoded would stop every replica of shard 0. */
    @ParameterizedTest
    @ValueSource(
            strings = {"\\ud800", "\\udc00", "\\ud800a", "\\udbff\\uffff", "\\ud800\\\"", "\\ud83d\\ude00", "\\u0000"})
    void everyNameThatANodeAcceptsCanBeReadFromTheLog(String escapedName) {
        String json =
                "{\"type\":\"Submit\",\"key\":\"k\",\"command\":{\"type\":\"SetMark\",\"price\":1,\"contract\":\"%s\"}}"
                        .formatted(escapedName);
        var request = (LedgerRequest.Submit) AdminCodec.decodeRequest(json.getBytes(StandardCharsets.UTF_8));

        LoggedCommandDecoder logged = Messages.wrapDecoder(
                new LoggedCommandDecoder(), new UnsafeBuffer(AdminCodec.encodeLoggedCommand("admin", request)), 0);

        assertThat(logged.actor()).isEqualTo("admin");
        assertThat(AdminCodec.decodeLoggedRequest(logged)).isEqualTo(request);
    }

    private static Submit createSettlement(int contractCount) {
        SplittableRandom random = new SplittableRandom(1);
        LongSupplier prices = () -> random.nextLong(1_000_000) * (Prices.ONE / 100);
        return new Submit(
                "key",
                new Command.Settle(IntStream.range(0, contractCount)
                        .mapToObj(index -> new Command.ContractPrices(
                                "C" + index, prices.getAsLong(), prices.getAsLong(), prices.getAsLong()))
                        .toList()));
    }
}
