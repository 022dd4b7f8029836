package io.tidemark.server.fix;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.tidemark.fix.message.MessageFields;
import io.tidemark.fix.store.StoredMessage;
import io.tidemark.protocol.user.User;
import io.tidemark.reference.ReferenceData;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.agrona.AsciiSequenceView;
import org.agrona.concurrent.UnsafeBuffer;

/** Finds the stored reports of the accounts that a connection's user has lost since. It allocates nothing for a message. */
final class ReportScope {
    private final Supplier<ReferenceData> referenceData;
    private final UnsafeBuffer bodyView = new UnsafeBuffer();
    private final AsciiSequenceView accountName = new AsciiSequenceView();
    private final MessageFields fields;
    private User user;

    /** It overwrites {@code fields}, which other connections may share. */
    ReportScope(User user, Supplier<ReferenceData> referenceData, MessageFields fields) {
        this.fields = fields;
        this.user = user;
        this.referenceData = referenceData;
    }

    void setUser(User currentUser) {
        user = currentUser;
    }

    /** An {@code OrderID} names its account, as {@code ACCOUNT:order_id}. A message without one only responds to the client's request. */
    boolean includesMessage(StoredMessage message) {
        if (user.accounts() == null) {
            return true;
        }
        ByteBuffer body = message.getBody();
        bodyView.wrap(body);
        fields.parse(bodyView, 0, body.limit());
        int index = fields.findIndex(FIX44Tags.OrderID, 0);
        if (index < 0) {
            return true;
        }
        AsciiSequenceView orderId = fields.getValue(index);
        int nameLength = orderId.length() - 1;
        while (nameLength > 0 && orderId.charAt(nameLength) != ':') {
            nameLength--;
        }
        int account = referenceData.get().findAccount(accountName.wrap(orderId.buffer(), orderId.offset(), nameLength));
        return account == ReferenceData.NOT_FOUND || user.hasAccount(account);
    }
}
