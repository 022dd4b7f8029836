package io.tidemark.client.core;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.AccountSnapshotDecoder;
import io.tidemark.protocol.wire.EventBatchDecoder;
import org.agrona.DirectBuffer;

/** Finds the frames of a gateway that refer to an account or a contract which the listener's directory lacks. */
final class NameCheck {
    private final AccountEventDecoder event = new AccountEventDecoder();
    private final CoreListener listener;

    NameCheck(CoreListener listener) {
        this.listener = listener;
    }

    boolean areNamesKnown(DirectBuffer buffer, int offset, int length) {
        return switch (Messages.getTemplateId(buffer, offset)) {
            case EventBatchDecoder.TEMPLATE_ID -> areEventNamesKnown(buffer, offset, length);
            case AccountSnapshotDecoder.TEMPLATE_ID ->
                areSnapshotNamesKnown(Messages.wrapDecoder(new AccountSnapshotDecoder(), buffer, offset));
            default -> true;
        };
    }

    /** The notices of a move have the account and the contract at the offsets of an event. */
    private boolean areEventNamesKnown(DirectBuffer buffer, int offset, int length) {
        int eventOffset = offset + Messages.getFixedLength(buffer, offset);
        for (; eventOffset < offset + length; eventOffset += Messages.getFixedLength(buffer, eventOffset)) {
            Messages.wrapDecoder(event, buffer, eventOffset);
            if (!listener.isAccountKnown(event.account()) || !listener.isContractKnown(event.contract())) {
                return false;
            }
        }
        return true;
    }

    private boolean areSnapshotNamesKnown(AccountSnapshotDecoder snapshot) {
        boolean areKnown = listener.isAccountKnown(snapshot.account());
        for (var order : snapshot.orders()) {
            areKnown &= listener.isContractKnown(order.contract());
        }
        for (var position : snapshot.positions()) {
            areKnown &= listener.isContractKnown(position.contract());
        }
        return areKnown;
    }
}
