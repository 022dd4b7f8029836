package io.tidemark.protocol.admin;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.AdminCallEncoder;
import io.tidemark.protocol.wire.AdminReplyEncoder;
import io.tidemark.protocol.wire.AdminStatus;
import io.tidemark.protocol.wire.LoggedCommandDecoder;
import io.tidemark.protocol.wire.LoggedCommandEncoder;
import io.tidemark.protocol.wire.LoggedCommandPartEncoder;
import io.tidemark.protocol.wire.LoggedTransferEncoder;
import io.tidemark.protocol.wire.TransferDecoder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** Encodes the envelopes of admin traffic, each as a whole message with its header. Thread-safe. */
public final class AdminCodec {
    /** The longest JSON of a request. It holds {@link Command#MAX_ROW_COUNT} accounts with the longest names. */
    public static final int MAX_REQUEST_LENGTH = 16_000_000;

    /** The longest command in a log. */
    private static final int MAX_COMMAND_LENGTH = 59_000;

    /** The empty parts behind the content of a long command, which let a shard spread its work over several log entries. */
    public static final int EMPTY_PART_COUNT = 7;

    private AdminCodec() {}

    /** Returns an {@code AdminCall}. */
    public static byte[] encodeCall(long correlationId, AdminRequest<?> request) {
        byte[] json = AdminJson.write(request);
        checkLength("the request", json.length, MAX_REQUEST_LENGTH);
        return Messages.encode(
                new AdminCallEncoder(),
                call -> call.correlationId(correlationId).putRequest(json, 0, json.length));
    }

    /** Parses the {@code request} field of an {@code AdminCall}, or throws an {@link InvalidInputException}. */
    public static AdminRequest<?> decodeRequest(byte[] json) {
        checkLength("the request", json.length, MAX_REQUEST_LENGTH);
        return AdminJson.read(json, AdminRequest.class);
    }

    /** Returns an {@code AdminReply} whose body {@link AdminJson#readResult} parses. */
    public static byte[] encodeResult(long correlationId, byte[] resultJson) {
        return encodeReply(correlationId, AdminStatus.OK, resultJson);
    }

    /** Returns an {@code AdminReply} whose body is {@code message} in UTF-8. */
    public static byte[] encodeError(long correlationId, AdminStatus status, String message) {
        return encodeReply(correlationId, status, message.getBytes(StandardCharsets.UTF_8));
    }

    /**
     * Returns the compressed {@code LoggedCommand}, which {@link #splitLoggedCommand} fits into the log.
     */
    public static byte[] encodeLoggedCommand(String actor, LedgerRequest.Submit request) {
        return encodeLoggedCommand(actor, request, GrowthLimit.UNLIMITED);
    }

    public static byte[] encodeLoggedCommand(String actor, LedgerRequest.Submit request, GrowthLimit limit) {
        var compressed = new ByteArrayOutputStream();
        try (var output = new DeflaterOutputStream(compressed)) {
            output.write(AdminJson.write(request));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }

        return Messages.encode(
                new LoggedCommandEncoder(),
                command -> command.maxReferenceSize(limit.maxSize())
                        .maxAddedRowCount(limit.maxRowCount())
                        .actor(actor)
                        .putRequest(compressed.toByteArray(), 0, compressed.size()));
    }

    /** Returns what to append to the log, in order: {@code command} itself, or its {@code LoggedCommandPart}s if it is long. */
    public static List<byte[]> splitLoggedCommand(byte[] command) {
        if (command.length <= MAX_COMMAND_LENGTH) {
            return List.of(command);
        }
        long digest = UUID.nameUUIDFromBytes(command).getLeastSignificantBits();
        return IntStream.concat(
                        IntStream.iterate(0, start -> start < command.length, start -> start + MAX_COMMAND_LENGTH),
                        IntStream.range(command.length, command.length + EMPTY_PART_COUNT))
                .mapToObj(start -> Messages.encode(
                        new LoggedCommandPartEncoder(),
                        part -> part.digest(digest)
                                .start(start)
                                .totalLength(command.length)
                                .putContent(
                                        command,
                                        Math.min(start, command.length),
                                        Math.max(0, Math.min(MAX_COMMAND_LENGTH, command.length - start)))))
                .toList();
    }

    /** Reads the {@code request} field of a {@code LoggedCommand} whose {@code actor} has been read. */
    public static LedgerRequest.Submit decodeLoggedRequest(LoggedCommandDecoder command) {
        byte[] compressed = new byte[command.requestLength()];
        command.getRequest(compressed, 0, compressed.length);
        try (var input = new InflaterInputStream(new ByteArrayInputStream(compressed))) {
            return AdminJson.readLoggedRequest(input.readAllBytes());
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** Returns the {@code LoggedTransfer} to append to the log for a client's {@code transfer}. */
    public static byte[] encodeLoggedTransfer(String actor, TransferDecoder transfer) {
        return Messages.encode(
                new LoggedTransferEncoder(),
                logged -> logged.transferId(transfer.transferId())
                        .amount(transfer.amount())
                        .member(transfer.member())
                        .transferType(transfer.transferType())
                        .actor(actor));
    }

    private static byte[] encodeReply(long correlationId, AdminStatus status, byte[] body) {
        return Messages.encode(
                new AdminReplyEncoder(),
                reply -> reply.correlationId(correlationId).status(status).putBody(body, 0, body.length));
    }

    private static void checkLength(String subject, int length, int maxLength) {
        if (length > maxLength) {
            throw new InvalidInputException(subject + " has " + length + " bytes, and the maximum is " + maxLength);
        }
    }
}
