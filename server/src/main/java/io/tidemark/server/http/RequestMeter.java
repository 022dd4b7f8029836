package io.tidemark.server.http;

import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.tidemark.protocol.admin.Principal;
import io.tidemark.server.loop.InputBudget;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Charges one HTTP connection's current request, as it is read, and its response to the {@link InputBudget}. */
final class RequestMeter {
    /** The two session buffers, and the longest line that the parser retains. */
    private static final int CONNECTION_BYTES = 32 << 10;

    private final InputBudget.Reservation reservation;
    private final int idleBytes;
    private long requestBytes;
    private long headBytes;

    RequestMeter(InputBudget.Reservation reservation, boolean hasTls) {
        this.reservation = reservation;
        idleBytes = CONNECTION_BYTES + (hasTls ? InputBudget.TLS_BYTES : 0);
    }

    InputStream wrapInput(InputStream socketInput) {
        return new FilterInputStream(socketInput) {
            /** The session buffer reads only through this method. */
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                int readLength = in.read(buffer, offset, length);
                setRequestBytes(requestBytes + (long) InputBudget.BYTES_PER_REQUEST_BYTE * Math.max(0, readLength));
                return readLength;
            }
        };
    }

    void beginRequest() throws IOException {
        setRequestBytes(0);
    }

    void endHead() {
        headBytes = requestBytes;
    }

    void assignUser(Principal user) {
        if (!reservation.tryAssignUser(user)) {
            throw new HttpException(HTTP_UNAVAILABLE, InputBudget.EXHAUSTION_MESSAGE);
        }
    }

    /** Replaces the charge for the body, which is no longer referenced, by {@code byteCount}. */
    void releaseBody(long byteCount) throws IOException {
        setRequestBytes(headBytes + byteCount);
    }

    private void setRequestBytes(long byteCount) throws IOException {
        if (!reservation.tryResize(idleBytes + byteCount)) {
            throw new IOException(InputBudget.EXHAUSTION_MESSAGE);
        }
        requestBytes = byteCount;
    }
}
