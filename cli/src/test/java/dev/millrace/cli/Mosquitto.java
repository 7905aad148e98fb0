package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.Mqtt5BlockingClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5Client;
import com.hivemq.client.mqtt.mqtt5.Mqtt5ClientBuilder;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5PublishResult;
import com.hivemq.client.mqtt.mqtt5.message.publish.puback.Mqtt5PubAckReasonCode;
import com.hivemq.client.mqtt.mqtt5.message.subscribe.Mqtt5RetainHandling;
import io.reactivex.Flowable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** A real MQTT broker on loopback, with the settings that the manual advises. */
final class Mosquitto implements AutoCloseable {
    private static final Path PROGRAM = Path.of("/usr/sbin/mosquitto");

    final int port;
    private final Path config;
    private Process process;

    /** The further settings may add listeners. */
    Mosquitto(Path dir, int port, String settings) throws IOException, InterruptedException {
        this(dir, port, "max_queued_messages 0\nmax_inflight_messages 10000", settings);
    }

    private Mosquitto(Path dir, int port, String limits, String settings) throws IOException, InterruptedException {
        this.port = port;
        config = Files.writeString(dir.resolve("mosquitto-" + port + ".conf"), """
                user %s
                %s
                per_listener_settings true
                listener %d 127.0.0.1
                allow_anonymous true
                %s
                """.formatted(
                        System.getProperty("user.name"), limits, port, settings));
        start();
    }

    /** With Mosquitto's own limits in place of the manual's. A session then keeps 1,000 messages. */
    static Mosquitto withDefaults(Path dir, int port) throws IOException, InterruptedException {
        return new Mosquitto(dir, port, "", "");
    }

    /** It refuses a subscription to just this filter. */
    static Mosquitto refusing(Path dir, int port, String filter) throws IOException, InterruptedException {
        Path rules = Files.writeString(dir.resolve("rules-" + port + ".json"), """
                {"defaultACLAccess": {"publishClientSend": true, "publishClientReceive": true, "subscribe": true, "unsubscribe": true},
                 "roles": [{"rolename": "r", "acls": [{"acltype": "subscribeLiteral", "topic": "%s", "allow": false}]}],
                 "clients": [], "groups": [{"groupname": "all", "roles": [{"rolename": "r"}]}], "anonymousGroup": "all"}
                """.formatted(filter));
        try (Stream<Path> plugins = Files.find(
                Path.of("/usr/lib"), 2, (file, attributes) -> file.endsWith("mosquitto_dynamic_security.so"))) {
            return new Mosquitto(
                    dir, port, "plugin " + plugins.findFirst().orElseThrow() + "\nplugin_opt_config_file " + rules);
        }
    }

    /** CI installs it. */
    static boolean isInstalled() {
        return Files.isExecutable(PROGRAM);
    }

    /** Unless it is set to keep them, it has forgotten every session. */
    void start() throws IOException, InterruptedException {
        Path log = Path.of(config + ".log");
        process = new ProcessBuilder(PROGRAM.toString(), "-c", config.toString())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        while (!Files.readString(log).contains(" running\n")) {
            assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
            Thread.sleep(20);
        }
    }

    /** With SIGTERM, on which it saves what it is set to keep. */
    void restart() throws IOException, InterruptedException {
        process.destroy();
        process.waitFor();
        start();
    }

    String url() {
        return "mqtt://127.0.0.1:" + port;
    }

    /** As a CONNECT does whose answer is lost. */
    void beginEmptySession(String clientId) {
        beginSession(clientId);
    }

    /** It has nothing waiting, as if it had read the retained messages. */
    void beginSession(String clientId, String... topics) {
        Mqtt5BlockingClient client = builder().identifier(clientId).buildBlocking();
        client.connectWith().noSessionExpiry().send();
        for (String topic : topics) {
            client.subscribeWith()
                    .topicFilter(topic)
                    .qos(MqttQos.AT_LEAST_ONCE)
                    .retainHandling(Mqtt5RetainHandling.DO_NOT_SEND)
                    .send();
        }
        client.disconnect();
    }

    /** Resumes a session in MQTT 3.1.1, and reads so many short messages. */
    void acknowledgeOnlyFirst(String clientId, int messages) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            DataOutputStream out = new DataOutputStream(socket.getOutputStream());
            InputStream in = socket.getInputStream();
            out.write(new byte[] {0x10, (byte) (12 + clientId.length()), 0, 4, 'M', 'Q', 'T', 'T', 4, 0, 0, 60});
            out.writeUTF(clientId);
            for (int packet = 0; packet <= messages; packet++) {
                in.skipNBytes(1);
                in.skipNBytes(in.read());
            }
            out.write(new byte[] {0x40, 2, 0, 1, (byte) 0xE0, 0});
            assertThat(in.read()).as("what follows a DISCONNECT").isNegative();
        }
    }

    /** Returns whether any session was subscribed to it. */
    boolean deliver(String topic, String payload) {
        Mqtt5BlockingClient meter = builder().buildBlocking();
        meter.connect();
        Mqtt5PublishResult result = meter.publishWith()
                .topic(topic)
                .qos(MqttQos.AT_LEAST_ONCE)
                .payload(payload.getBytes(StandardCharsets.UTF_8))
                .send();
        meter.disconnect();
        return ((Mqtt5PublishResult.Mqtt5Qos1Result) result).getPubAck().getReasonCode()
                == Mqtt5PubAckReasonCode.SUCCESS;
    }

    void publishAtQosZero(String topic, String payload) {
        Mqtt5BlockingClient meter = builder().buildBlocking();
        meter.connect();
        meter.publishWith()
                .topic(topic)
                .payload(payload.getBytes(StandardCharsets.UTF_8))
                .send();
        meter.disconnect();
    }

    void publish(String topic, String... payloads) {
        publish(topic, false, Stream.of(payloads));
    }

    /** At QoS 1. Returns once the broker has them all. */
    void publish(String topic, boolean retains, Stream<String> payloads) {
        Mqtt5BlockingClient meter = builder().buildBlocking();
        meter.connect();
        meter.toRx()
                .publish(Flowable.fromIterable(payloads.toList())
                        .map(payload -> Mqtt5Publish.builder()
                                .topic(topic)
                                .qos(MqttQos.AT_LEAST_ONCE)
                                .retain(retains)
                                .payload(payload.getBytes(StandardCharsets.UTF_8))
                                .build()))
                .blockingForEach(result -> assertThat(result.getError()).isEmpty());
        meter.disconnect();
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private Mqtt5ClientBuilder builder() {
        return Mqtt5Client.builder().serverHost("127.0.0.1").serverPort(port);
    }
}
