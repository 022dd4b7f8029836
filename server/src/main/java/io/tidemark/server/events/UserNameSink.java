package io.tidemark.server.events;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.gateway.Gateway;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.UserIds;
import io.tidemark.protocol.net.FrameSink;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.EventBatchDecoder;
import io.tidemark.protocol.wire.UserNameEncoder;
import io.tidemark.server.session.client.ClientOutput;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntHashSet;

/** Sends a {@code UserName} before a session's first event of each user. So a client learns only the names in its own events. */
public final class UserNameSink implements FrameSink {
    private final ClientOutput output;
    private final Supplier<Gateway> gateway;
    private final IntHashSet namedUserIds = new IntHashSet();

    public UserNameSink(ClientOutput output, Supplier<Gateway> gateway) {
        this.output = output;
        this.gateway = gateway;
    }

    @Override
    public boolean canSend() {
        return output.canSend();
    }

    /** The names may fill the connection, and the frame then waits behind them. */
    @Override
    public boolean send(DirectBuffer buffer, int offset, int length) {
        if (!canSend()) {
            return false;
        }
        if (Messages.getTemplateId(buffer, offset) == EventBatchDecoder.TEMPLATE_ID) {
            for (int start = EventBatchWriter.HEADER_LENGTH; start < length; start += EventRing.EVENT_LENGTH) {
                if (Messages.getTemplateId(buffer, offset + start) == AccountEventDecoder.TEMPLATE_ID) {
                    sendNameIfNew(buffer, offset + start + Messages.HEADER_LENGTH);
                }
            }
        }
        output.sendReply(buffer, offset, length);
        return true;
    }

    private void sendNameIfNew(DirectBuffer buffer, int fieldsOffset) {
        short number = buffer.getShort(fieldsOffset + AccountEventDecoder.userNumberEncodingOffset(), LITTLE_ENDIAN);
        if (number > 0) {
            int account = buffer.getInt(fieldsOffset + AccountEventDecoder.accountEncodingOffset(), LITTLE_ENDIAN);
            int member = gateway.get().getReferenceData().getAccountMember(account);
            int userId = UserIds.createId(member, number);
            String name = namedUserIds.add(userId)
                    ? gateway.get().getView().getUsers().findName(userId)
                    : null;
            if (name != null) {
                output.sendReply(Messages.encode(
                        new UserNameEncoder(),
                        message -> message.member(member).userNumber(number).name(name)));
            }
        }
    }
}
