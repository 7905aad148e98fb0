package dev.millrace.server.http;

import static dev.millrace.cluster.view.Role.ADMIN;
import static dev.millrace.cluster.view.Role.DEFINE;
import static dev.millrace.cluster.view.Role.INGEST;
import static dev.millrace.cluster.view.Role.READ;
import static dev.millrace.server.http.Route.get;
import static dev.millrace.server.http.Route.post;

import java.util.List;

/** Every endpoint, with the roles that may use it. A test holds {@code docs/openapi.yaml} to this table. */
final class Endpoints {
    static final List<Route> ROUTES = List.of(
            post("/v1/streams/{stream}/records", RecordsEndpoint::ingest, INGEST),
            get("/v1/streams/{stream}/records", StreamEndpoints::readBack, READ),
            get("/v1/streams/{stream}", StreamEndpoints::describe, READ, INGEST, DEFINE),
            get("/v1/streams/{stream}/holds", StreamEndpoints::holds, READ, INGEST, DEFINE),
            post("/v1/tables/{table}/rows", RecordsEndpoint::ingest, INGEST),
            get("/v1/tables/{table}/rows", StreamEndpoints::readTable, READ),
            get("/v1/streams/{stream}/next-source", SourceEndpoints::next, INGEST),
            get("/v1/streams/{stream}/sources/{source}", SourceEndpoints::position, INGEST),
            post("/v1/streams/{stream}/losses", SourceEndpoints::reportLoss, INGEST),
            post("/v1/streams/{stream}/rejected", SourceEndpoints::createRejected, INGEST),
            post(InfluxEndpoints.V2_PATH, InfluxEndpoints::write, INGEST),
            post(InfluxEndpoints.V1_PATH, InfluxEndpoints::write, INGEST),
            get("/ping", InfluxEndpoints::ping),
            post("/v1/sql", QueryEndpoints::sql, READ, DEFINE),
            post("/v1/subscribe", QueryEndpoints::subscribe, READ),
            get("/v1/queries/{query}/kept", QueryEndpoints::kept, READ),
            get("/v1/alarms", QueryEndpoints::raised, READ),
            get("/v1/status", NodeEndpoints::status, READ),
            get("/v1/overview", ConsoleEndpoints::overview, READ),
            get("/", ConsoleEndpoints::page),
            get("/console/{file}", ConsoleEndpoints::file),
            get("/metrics", NodeEndpoints::metrics, READ),
            get("/v1/slowest", NodeEndpoints::slowest, READ),
            get("/v1/home", NodeEndpoints::home, READ, INGEST),
            get("/v1/health", NodeEndpoints::health),
            get("/v1/ready", NodeEndpoints::ready),
            post("/v1/nodes/{address}/drain", NodeEndpoints::drain, ADMIN),
            post("/v1/nodes/{address}/lost", NodeEndpoints::declareLost, ADMIN),
            post("/v1/nodes/{address}/activate", NodeEndpoints::activate, ADMIN),
            post("/v1/init", NodeEndpoints::init, ADMIN),
            post("/v1/backup", NodeEndpoints::backup, ADMIN),
            post("/v1/restore", NodeEndpoints::restore, ADMIN),
            post("/v1/accept-loss", NodeEndpoints::acceptLoss, ADMIN),
            get("/v1/upgrade", UpgradeEndpoints::status, READ),
            post("/v1/upgrade/finalize", UpgradeEndpoints::finalizeUpgrade, ADMIN),
            get("/v1/tokens", AccessEndpoints::listTokens, ADMIN),
            post("/v1/tokens", AccessEndpoints::createToken, ADMIN),
            post("/v1/tokens/{name}/revoke", AccessEndpoints::revokeToken, ADMIN),
            get("/v1/audit", AccessEndpoints::audit, ADMIN));

    private Endpoints() {}
}
