package dev.millrace.records;

/** How a client follows its queries on a second node too, so that neither node's pauses delay its windows. */
public final class SecondFeeds {
    /** The reply to a subscription has this header if the cluster may have CPU for a second. */
    public static final String WELCOME_HEADER = "Second-Feed";

    public static final String WELCOME = "welcome";

    /** A subscription with this parameter as {@code true} is refused, or ended, when its node has better uses for the CPU. */
    public static final String PARAMETER = "second";

    private SecondFeeds() {}
}
