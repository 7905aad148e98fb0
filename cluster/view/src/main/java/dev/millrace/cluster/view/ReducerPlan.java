package dev.millrace.cluster.view;

import java.util.List;

/** What a {@link RoutePlan} was at level 8. See {@link EarlierReducers}. */
public record ReducerPlan(List<Integer> memberIds, List<Integer> handsByLane) {}
