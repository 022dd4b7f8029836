package io.tidemark.reference.limits;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.AccountLimitUpdateDecoder;
import io.tidemark.protocol.wire.AccountLimitUpdateEncoder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/**
 * The limits by account index. Shard 0 has those of all accounts, a gateway those of its own, and other groups none, because a node
 * would otherwise hold them once for each of its replicas.
 */
public final class AccountLimitStore {
    /** A message ends after the account that reaches this length. The limits of one account take less than 30,000 bytes. */
    private static final int MESSAGE_TARGET_LENGTH = 16_000;

    private final NavigableMap<Integer, LimitLevels> levelsByAccount = new TreeMap<>();

    public LimitLevels getLevels(int account) {
        return levelsByAccount.getOrDefault(account, LimitLevels.NONE);
    }

    /** Returns the accounts with a limit from {@code firstAccount} on, in ascending order. */
    public IntStream streamAccounts(int firstAccount) {
        return levelsByAccount.tailMap(firstAccount).keySet().stream().mapToInt(Integer::intValue);
    }

    /** Applies an {@code AccountLimitUpdate}, and returns its accounts. */
    public int[] applyUpdate(DirectBuffer buffer, int offset) {
        AccountLimitUpdateDecoder update = Messages.wrapDecoder(new AccountLimitUpdateDecoder(), buffer, offset);
        byte[] bytes = new byte[update.limitsLength()];
        update.getLimits(bytes, 0, bytes.length);
        var input = new DataInputStream(new ByteArrayInputStream(bytes));
        int[] accounts = new int[update.accountCount()];
        try {
            for (int index = 0; index < accounts.length; index++) {
                accounts[index] = readAccount(input);
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return accounts;
    }

    /** Returns the {@code AccountLimitUpdate}s that give {@code gateway} these limits. */
    public static List<byte[]> encodeUpdates(int gateway, Map<Integer, LimitLevels> levelsByAccount) {
        List<byte[]> messages = new ArrayList<>();
        for (var entries = levelsByAccount.entrySet().iterator(); entries.hasNext(); ) {
            var bytes = new ByteArrayOutputStream();
            int count = 0;
            try (var output = new DataOutputStream(bytes)) {
                for (; entries.hasNext() && bytes.size() < MESSAGE_TARGET_LENGTH; count++) {
                    writeAccount(entries.next(), output);
                }
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
            int accountCount = count;
            messages.add(Messages.encode(
                    new AccountLimitUpdateEncoder(),
                    update -> update.gateway(gateway)
                            .accountCount(accountCount)
                            .putLimits(bytes.toByteArray(), 0, bytes.size())));
        }
        return messages;
    }

    /** Returns false for an {@code AccountLimitUpdate} of another gateway than {@code group}. */
    public static boolean isAddressedTo(DirectBuffer message, int group) {
        return Messages.getTemplateId(message, 0) != AccountLimitUpdateDecoder.TEMPLATE_ID
                || Messages.wrapDecoder(new AccountLimitUpdateDecoder(), message, 0)
                                .gateway()
                        == group;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, levelsByAccount.entrySet(), entry -> writeAccount(entry, output));
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> readAccount(input));
    }

    private static void writeAccount(Map.Entry<Integer, LimitLevels> entry, DataOutput output) throws IOException {
        output.writeInt(entry.getKey());
        entry.getValue().writeTo(output);
    }

    private int readAccount(DataInput input) throws IOException {
        int account = input.readInt();
        LimitLevels levels = LimitLevels.readFrom(input);
        if (levels.equals(LimitLevels.NONE)) {
            levelsByAccount.remove(account);
        } else {
            levelsByAccount.put(account, levels);
        }
        return account;
    }
}
