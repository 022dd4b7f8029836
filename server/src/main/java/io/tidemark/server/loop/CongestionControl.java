package io.tidemark.server.loop;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sun.jna.Native;
import java.nio.channels.NetworkChannel;
import java.util.List;
import org.agrona.UnsafeApi;
import org.slf4j.LoggerFactory;

/**
 * Replaces BBR on a node's sockets. BBR paces a connection at its recent rate, so after a quiet period it holds back the traffic
 * of an open or a failover for hundreds of milliseconds (journal/separate-machines.md).
 */
public final class CongestionControl {
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;
    private static final int MAX_NAME_LENGTH = 16;
    /** Linux permits the last one to every user. */
    private static final List<String> REPLACEMENTS = List.of("cubic", "reno");

    private static volatile boolean isSupported = true;

    private CongestionControl() {}

    /** The connections that a listening {@code channel} accepts inherit its algorithm. */
    public static void replaceBbr(NetworkChannel channel) {
        try {
            for (String replacement : REPLACEMENTS) {
                if (isSupported && readAlgorithm(channel).startsWith("bbr")) {
                    writeAlgorithm(channel, replacement);
                }
            }
        } catch (NoSuchFieldException | LinkageError error) {
            isSupported = false;
            LoggerFactory.getLogger(CongestionControl.class)
                    .warn("cannot select the TCP congestion control: {}", error.toString());
        }
    }

    static String readAlgorithm(NetworkChannel channel) throws NoSuchFieldException {
        byte[] name = new byte[MAX_NAME_LENGTH];
        Libc.getsockopt(getDescriptor(channel), IPPROTO_TCP, TCP_CONGESTION, name, new int[] {name.length});
        return new String(name, US_ASCII).trim();
    }

    /** Does nothing if the kernel lacks the algorithm, or reserves it for privileged users. */
    static void writeAlgorithm(NetworkChannel channel, String name) throws NoSuchFieldException {
        Libc.setsockopt(getDescriptor(channel), IPPROTO_TCP, TCP_CONGESTION, name.getBytes(US_ASCII), name.length());
    }

    /** The JDK has neither a socket option for the algorithm nor a public accessor of the descriptor. */
    private static int getDescriptor(NetworkChannel channel) throws NoSuchFieldException {
        return UnsafeApi.getInt(channel, UnsafeApi.objectFieldOffset(channel.getClass().getDeclaredField("fdVal")));
    }

    private static final class Libc {
        static {
            Native.register("c");
        }

        static native int getsockopt(int descriptor, int level, int option, byte[] value, int[] length);

        static native int setsockopt(int descriptor, int level, int option, byte[] value, int length);
    }
}
