package io.tidemark.server.session;

import static io.tidemark.protocol.request.RequestFields.hasValidEnums;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.wire.CancelOrderDecoder;
import io.tidemark.protocol.wire.MassCancelDecoder;
import io.tidemark.protocol.wire.NewOrderDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.ReplaceOrderDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.server.session.client.FrameChecks;
import io.tidemark.server.session.client.Identity;
import io.tidemark.server.session.client.MessageShape;
import io.tidemark.server.session.client.ProtocolViolationException;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Checks what the gateway's state machine relies on: the encoding of an order request and the ownership of its account.
 * Another user's account is reported as unknown, so that its existence is not revealed.
 */
final class OrderChecker implements BatchIntake.RequestChecker {
    private static final MessageShape NEW_ORDER = new MessageShape(
            new NewOrderDecoder(),
            NewOrderDecoder.selfMatchIdEncodingOffset(),
            NewOrderDecoder.selfMatchIdSinceVersion());
    private static final MessageShape CANCEL = new MessageShape(new CancelOrderDecoder());
    private static final MessageShape REPLACE = new MessageShape(
            new ReplaceOrderDecoder(),
            ReplaceOrderDecoder.reduceOnlyEncodingOffset(),
            ReplaceOrderDecoder.reduceOnlySinceVersion());

    private final GatewayService service;
    private final Identity identity;
    private final NewOrderDecoder newOrder = new NewOrderDecoder();
    private final MassCancelDecoder massCancel = new MassCancelDecoder();

    OrderChecker(GatewayService service, Identity identity) {
        this.service = service;
        this.identity = identity;
    }

    @Override
    public Reason checkRequest(UnsafeBuffer buffer, int offset, int length) throws ProtocolViolationException {
        int templateId = FrameChecks.readTemplateId(buffer, offset, length);
        int fieldsOffset = offset + Messages.HEADER_LENGTH;
        return switch (templateId) {
            case NewOrderDecoder.TEMPLATE_ID -> {
                NEW_ORDER.checkMessage(buffer, offset, length);
                int accountOffset = fieldsOffset + NewOrderDecoder.accountEncodingOffset();
                yield hasValidEnums(Messages.wrapDecoder(newOrder, buffer, offset))
                        ? checkAccount(buffer, accountOffset)
                        : refuseRequest(buffer, accountOffset, Reason.INVALID_FIELD);
            }
            case CancelOrderDecoder.TEMPLATE_ID -> {
                CANCEL.checkMessage(buffer, offset, length);
                yield checkAccount(buffer, fieldsOffset + CancelOrderDecoder.accountEncodingOffset());
            }
            case ReplaceOrderDecoder.TEMPLATE_ID -> {
                REPLACE.checkMessage(buffer, offset, length);
                yield checkAccount(buffer, fieldsOffset + ReplaceOrderDecoder.accountEncodingOffset());
            }
            case MassCancelDecoder.TEMPLATE_ID ->
                checkMassCancel(buffer, FrameChecks.wrapMessage(massCancel, buffer, offset, length));
            default ->
                throw ProtocolViolationException.createUnexpected(
                        "templateId " + templateId + " is not a request to a gateway");
        };
    }

    private Reason checkAccount(UnsafeBuffer buffer, int accountOffset) {
        int account = buffer.getInt(accountOffset, LITTLE_ENDIAN);
        ReferenceData referenceData = service.getReferenceData();
        boolean isOwnAccount = service.getGateway().knowsAccount(account)
                && identity.includesMember(referenceData.getAccountMember(account))
                && identity.includesAccount(account);
        return isOwnAccount ? Reason.NONE : refuseRequest(buffer, accountOffset, Reason.UNKNOWN_ACCOUNT);
    }

    private Reason checkMassCancel(UnsafeBuffer buffer, MassCancelDecoder request) {
        int memberOffset = request.offset() + MassCancelDecoder.memberEncodingOffset();
        if (!hasValidEnums(request)) {
            return refuseRequest(buffer, memberOffset, Reason.INVALID_FIELD);
        }
        boolean isOwnMember = request.member() >= 0 && identity.includesMember(request.member());
        return isOwnMember ? Reason.NONE : refuseRequest(buffer, memberOffset, Reason.UNKNOWN_MEMBER);
    }

    private static Reason refuseRequest(UnsafeBuffer buffer, int ownerOffset, Reason reason) {
        buffer.putInt(ownerOffset, SessionProtocol.SKIPPED_OWNER, LITTLE_ENDIAN);
        return reason;
    }
}
