package io.tidemark.replication.channel.packet;

/**
 * The routes of one link. A route is {@link #DIRECT}, or the replica of the receiving group that relays to its leader. Only
 * the receiver knows what arrives, so it selects the route and names it in every packet of the opposite direction. A wrong
 * route costs time only: the next survey corrects it.
 */
public final class ChannelRoute {
    public static final int DIRECT = -1;

    private final ChannelConfig config;
    private int inboundRoute = DIRECT;
    private int outboundRoute = DIRECT;
    private long inboundExpiryNs = Long.MIN_VALUE;
    private long nextDirectProbeNs;
    private boolean isSurveyResponseDue;

    // Bit sets of the routes that delivered a packet, and a survey, since the last update.
    private int activeRoutes;
    private int surveyedRoutes;

    public ChannelRoute(ChannelConfig config) {
        this.config = config;
    }

    public int getInboundRoute() {
        return inboundRoute;
    }

    public int getOutboundRoute() {
        return outboundRoute;
    }

    /** Notes a packet that arrived on {@code route}, and returns whether it changes the outbound route. */
    public boolean onPacket(int route, ChannelPacket packet) {
        activeRoutes |= toBit(route);
        if (packet.hasFlag(ChannelPacket.SURVEY)) {
            surveyedRoutes |= toBit(route);
        }
        if (packet.getRequestedRoute() == outboundRoute) {
            return false;
        }
        outboundRoute = packet.getRequestedRoute();
        nextDirectProbeNs = Long.MIN_VALUE;
        return true;
    }

    /** Prefers the direct route, and leaves any other only once it is silent. Returns whether the selection changed. */
    public boolean updateInboundRoute(long nowNs) {
        if (activeRoutes == 0) {
            return false;
        }
        int previousRoute = inboundRoute;
        if ((activeRoutes & toBit(DIRECT)) != 0
                || ((activeRoutes & toBit(inboundRoute)) == 0 && nowNs >= inboundExpiryNs)) {
            inboundRoute = Integer.numberOfTrailingZeros(activeRoutes) + DIRECT;
        }
        if ((activeRoutes & toBit(inboundRoute)) != 0) {
            inboundExpiryNs = nowNs + config.getRouteTimeoutNs();
        }
        isSurveyResponseDue |= (surveyedRoutes & toBit(inboundRoute)) != 0;
        activeRoutes = 0;
        surveyedRoutes = 0;
        return inboundRoute != previousRoute;
    }

    /** Returns whether a survey awaits its response, which must take all routes, and if so counts that as sent. */
    public boolean pollSurveyResponse() {
        boolean isDue = isSurveyResponseDue;
        isSurveyResponseDue = false;
        return isDue;
    }

    /** Returns whether to test if the direct route has healed, and if so counts that probe as sent. */
    public boolean pollDirectProbe(long nowNs) {
        if (nowNs < getDeadlineNs()) {
            return false;
        }
        nextDirectProbeNs = nowNs + config.probeTimeoutNs();
        return true;
    }

    public long getDeadlineNs() {
        return outboundRoute == DIRECT ? Long.MAX_VALUE : nextDirectProbeNs;
    }

    private static int toBit(int route) {
        return 1 << (route - DIRECT);
    }
}
