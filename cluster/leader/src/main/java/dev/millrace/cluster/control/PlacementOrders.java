package dev.millrace.cluster.control;

import dev.millrace.cluster.placement.Orders;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.QueryStop;
import java.util.List;

/** Puts the placement controller's orders into a proposal. */
record PlacementOrders(List<Decision> decisions) implements Orders {
    @Override
    public void make(Change change) {
        decisions.add(new Decision.Make(change));
    }

    @Override
    public void split(Submission.Outgrown request) {
        decisions.add(new Decision.Split(request));
    }

    @Override
    public void rejoin(long queryId) {
        decisions.add(new Decision.Rejoin(queryId));
    }

    @Override
    public void withdrawMove(long understudyId) {
        decisions.add(new Decision.WithdrawMove(understudyId));
    }

    @Override
    public void stop(QueryStop stop) {
        decisions.add(new Decision.StopQuery(stop));
    }

    @Override
    public void giveUp(long queryId, String message) {
        decisions.add(new Decision.GiveUpQuery(queryId, message));
    }
}
