package dev.millrace.mqtt;

import dev.millrace.connector.Attempts;
import dev.millrace.connector.ConnectorFailure;
import dev.millrace.connector.Outage;
import dev.millrace.records.MillraceException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttConnAckVariableHeader;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import io.netty.handler.codec.mqtt.MqttSubscriptionOption;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * One connection to a session that the broker keeps for good. It holds the broker back by not reading, since Mosquitto sends a resumed session's
 * whole backlog at once, whatever limit it was given. See journal/field-inputs.md for why no client library is used.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A write fails only with the connection, whose end is handled.
final class Link extends SimpleChannelInboundHandler<MqttMessage> implements AutoCloseable {
    /** How many messages the broker may send ahead of their acknowledgments. In MQTT 3.1.1 it decides that itself. */
    private static final int RECEIVE_MAXIMUM = 16_384;

    /** The protocol's own. Told of a lower one, a broker would drop larger messages unseen. */
    private static final int MOST_PACKET_BYTES = 256 << 20;

    private static final int NEVER_EXPIRES = -1;
    private static final int PUBACK_HEADER = 0x4002;
    private static final int PING_SECONDS = 5;
    private static final int SILENT_PINGS = 6;
    private static final int CONNECT_SECONDS = 10;

    private static final Set<String> OTHER_VERSION =
            Set.of("UNACCEPTABLE_PROTOCOL_VERSION", "UNSUPPORTED_PROTOCOL_VERSION");

    /** Waiting mends neither those answers to a CONNECT nor these. */
    private static final Set<String> LASTING = Set.of(
            "IDENTIFIER_REJECTED",
            "CLIENT_IDENTIFIER_NOT_VALID",
            "BAD_USER_NAME_OR_PASSWORD",
            "BAD_USERNAME_OR_PASSWORD",
            "NOT_AUTHORIZED",
            "BANNED");

    final Inbox inbox = new Inbox(this::setReading);
    final boolean isOldVersion;
    private final EventLoopGroup thread =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("mqtt", true), NioIoHandler.newFactory());
    private final CompletableFuture<MqttConnAckVariableHeader> answer = new CompletableFuture<>();
    private final Channel channel;
    private volatile CompletableFuture<Integer> granted = new CompletableFuture<>();
    private int silentPings;

    private Link(Broker broker, String clientId, boolean isOldVersion) {
        this.isOldVersion = isOldVersion;
        channel = new NioSocketChannel();
        channel.config().setConnectTimeoutMillis(1000 * CONNECT_SECONDS);
        broker.secure(channel);
        channel.pipeline().addLast(new MqttDecoder(MOST_PACKET_BYTES), MqttEncoder.INSTANCE, this);
        thread.register(channel).syncUninterruptibly();
        Throwable failure =
                channel.connect(broker.address()).awaitUninterruptibly().cause();
        if (failure != null) {
            close();
            throw new Outage("the broker could not be reached: " + Outage.causeOf(failure));
        }
        MqttProperties wishes = new MqttProperties();
        wishes.add(new MqttProperties.IntegerProperty(MqttProperties.SESSION_EXPIRY_INTERVAL, NEVER_EXPIRES));
        wishes.add(new MqttProperties.IntegerProperty(MqttProperties.RECEIVE_MAXIMUM, RECEIVE_MAXIMUM));
        channel.writeAndFlush(MqttMessageBuilders.connect()
                .protocolVersion(isOldVersion ? MqttVersion.MQTT_3_1_1 : MqttVersion.MQTT_5)
                .clientId(clientId)
                .cleanSession(false)
                .keepAlive(SILENT_PINGS * PING_SECONDS)
                .username(broker.user)
                .password(broker.password)
                .properties(wishes)
                .build());
        thread.scheduleWithFixedDelay(this::ping, PING_SECONDS, PING_SECONDS, TimeUnit.SECONDS);
    }

    /** It speaks MQTT 5, unless the broker answers that it cannot, or hangs up as some old ones do. */
    static Link open(Broker broker, String clientId, boolean isOldVersion) {
        Link link = new Link(broker, clientId, isOldVersion);
        String refusal = link.answer
                .handle((given, failure) -> given == null
                        ? ""
                        : given.connectReturnCode().name().replaceAll("^CONNECTION_(REFUSED_)?|_5$", ""))
                .join();
        if (refusal.equals("ACCEPTED")) {
            return link;
        }
        link.close();
        if (!isOldVersion && (refusal.isEmpty() || OTHER_VERSION.contains(refusal))) {
            return open(broker, clientId, true);
        }
        Attempts.await(link.answer);
        String message = "the broker refused the connection: " + refusal;
        throw LASTING.contains(refusal) || OTHER_VERSION.contains(refusal)
                ? new ConnectorFailure(message)
                : new Outage(message);
    }

    boolean hadSession() {
        return answer.join().isSessionPresent();
    }

    void subscribe(String topic) {
        granted = new CompletableFuture<>();
        MqttSubscriptionOption option = isOldVersion
                ? MqttSubscriptionOption.onlyFromQos(MqttQoS.AT_LEAST_ONCE)
                : new MqttSubscriptionOption(
                        MqttQoS.AT_LEAST_ONCE,
                        false,
                        false,
                        MqttSubscriptionOption.RetainedHandlingPolicy.SEND_AT_SUBSCRIBE_IF_NOT_YET_EXISTS);
        channel.writeAndFlush(MqttMessageBuilders.subscribe()
                        .messageId(1)
                        .addSubscription(topic, option)
                        .build())
                .addListener(sent -> {
                    if (!sent.isSuccess()) {
                        end(new Outage("the broker closed the connection"));
                    }
                });
        int qos = Attempts.await(granted);
        if (qos != 1) {
            throw new ConnectorFailure(
                    qos == 0
                            ? "the broker gives " + topic + " only at QoS 0, which would lose messages"
                            : "the broker refused the subscription to " + topic + " with the code " + qos
                                    + "; see whether this user may read it");
        }
    }

    /** In one write, since the encoder would make a buffer of each. */
    void acknowledge(List<Inbox.Message> messages) {
        ByteBuf all = channel.alloc().buffer(Integer.BYTES * messages.size());
        messages.stream()
                .filter(Inbox.Message::isKeptByBroker)
                .forEach(each -> all.writeShort(PUBACK_HEADER).writeShort(each.packetId()));
        channel.writeAndFlush(all);
    }

    /** The broker closes it, once it has read the acknowledgments. */
    @Override
    public void close() {
        inbox.end(new Outage("the connection was closed"));
        channel.writeAndFlush(MqttMessage.DISCONNECT);
        channel.closeFuture().awaitUninterruptibly(3, TimeUnit.SECONDS);
        thread.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, MqttMessage packet) {
        silentPings = 0;
        if (packet.decoderResult().isFailure()) {
            exceptionCaught(context, packet.decoderResult().cause());
        } else if (packet instanceof MqttPublishMessage && packet.fixedHeader().qosLevel() == MqttQoS.EXACTLY_ONCE) {
            end(new ConnectorFailure(
                    "another program has subscribed this session at QoS 2; give a --client-id that nothing else uses"));
        } else if (packet instanceof MqttPublishMessage message) {
            inbox.add(new Inbox.Message(
                    message.variableHeader().topicName(),
                    ByteBufUtil.getBytes(message.payload()),
                    message.variableHeader().packetId()));
        } else if (packet instanceof MqttConnAckMessage connected) {
            answer.complete(connected.variableHeader());
        } else if (packet instanceof MqttSubAckMessage subscribed) {
            granted.complete(subscribed.payload().reasonCodes().get(0));
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        end(
                Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                                .anyMatch(CertificateException.class::isInstance)
                        ? new ConnectorFailure("the broker's certificate is not trusted: " + Outage.causeOf(failure)
                                + ". See --broker-ca")
                        : new Outage("the connection to the broker failed: " + Outage.causeOf(failure)));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        end(new Outage("the broker closed the connection"));
    }

    private void ping() {
        silentPings = channel.config().isAutoRead() ? silentPings + 1 : 0;
        if (silentPings >= (answer.isDone() ? SILENT_PINGS : CONNECT_SECONDS / PING_SECONDS)) {
            end(new Outage("the broker fell silent"));
        } else if (answer.isDone()) {
            channel.writeAndFlush(MqttMessage.PINGREQ);
        }
    }

    private void setReading(boolean reads) {
        channel.config().setAutoRead(reads);
    }

    private void end(MillraceException cause) {
        inbox.end(cause);
        answer.completeExceptionally(cause);
        granted.completeExceptionally(cause);
        channel.close();
    }
}
