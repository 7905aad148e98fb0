package dev.millrace.mqtt;

import dev.millrace.connector.Attempts;
import dev.millrace.connector.ConnectorFailure;
import dev.millrace.connector.Fields;
import dev.millrace.connector.Outage;
import dev.millrace.records.MillraceException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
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
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import io.netty.handler.codec.mqtt.MqttSubscriptionOption;
import io.netty.handler.codec.mqtt.MqttUnsubAckMessage;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a session that the broker keeps for good. It holds the broker back by not reading, since Mosquitto sends a resumed session's
 * whole backlog at once, whatever limit it was given. See journal/field-inputs.md for why no client library is used.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A write fails only with the connection, whose end is handled.
final class Link extends SimpleChannelInboundHandler<MqttMessage> implements Feed, AutoCloseable {
    /** How many messages the broker may send ahead of their acknowledgments. In MQTT 3.1.1 it decides that itself. */
    static final int RECEIVE_MAXIMUM = 16_384;

    /** A message that is cut to this is still too large to be read. The broker is told of no limit, since it would drop larger messages unseen. */
    private static final int MOST_PACKET_BYTES = Fields.MOST_MESSAGE_BYTES + (1 << 20);

    private static final int NEVER_EXPIRES = -1;

    /** The codec cannot read a CONNACK of MQTT 3.1.1 once it has sent a CONNECT of 5. */
    private static final int OLD_CONNACK_BYTES = 2;

    private static final int PUBACK_HEADER = 0x4002;
    private static final int PING_SECONDS = 5;
    private static final int PROBE_MS = 100;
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

    private final Inbox inbox = new Inbox(this::setReading);
    final boolean isOldVersion;
    private final EventLoopGroup thread =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("mqtt", true), NioIoHandler.newFactory());
    private final CompletableFuture<MqttConnAckVariableHeader> answer = new CompletableFuture<>();
    private final PacketCutter cutter = new PacketCutter(MOST_PACKET_BYTES);
    private final Channel channel;

    /** By the packet id of a subscription. */
    private final Map<Integer, CompletableFuture<Integer>> granted = new ConcurrentHashMap<>();

    private final Map<Integer, CompletableFuture<Boolean>> ended = new ConcurrentHashMap<>();
    private volatile @Nullable BrokerWitness witness;
    private int lastPacketId;
    private int silentPings;

    private Link(Broker broker, InetSocketAddress address, String clientId, boolean isOldVersion) {
        this.isOldVersion = isOldVersion;
        channel = new NioSocketChannel();
        channel.config().setConnectTimeoutMillis(1000 * CONNECT_SECONDS);
        broker.secure(channel);
        channel.pipeline().addLast(cutter, new MqttDecoder(Integer.MAX_VALUE), MqttEncoder.INSTANCE, this);
        thread.register(channel).syncUninterruptibly();
        Throwable failure = channel.connect(address).awaitUninterruptibly().cause();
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

    /** It speaks MQTT 5, unless the broker answers that it cannot, or hangs up as some old ones do. It asks whether the broker may be such a one, if a CONNECT gets no answer. */
    static Link open(Broker broker, String clientId, boolean isOldVersion, BooleanSupplier onUnanswered) {
        Link link = toAnyAddress(broker, clientId, isOldVersion);
        String refusal = link.answer
                .handle((given, failure) -> given == null
                        ? ""
                        : given.connectReturnCode().name().replaceAll("^CONNECTION_(REFUSED_)?|_5$", ""))
                .join();
        if (refusal.equals("ACCEPTED")) {
            return link;
        }
        link.close();
        boolean mayBeOld = link.cutter.firstLength() == OLD_CONNACK_BYTES
                || (refusal.isEmpty() ? onUnanswered.getAsBoolean() : OTHER_VERSION.contains(refusal));
        if (!isOldVersion && mayBeOld) {
            return open(broker, clientId, true, onUnanswered);
        }
        Attempts.await(link.answer);
        String message = "the broker refused the connection: " + refusal;
        throw LASTING.contains(refusal) || OTHER_VERSION.contains(refusal)
                ? new ConnectorFailure(message)
                : new Outage(message);
    }

    private static Link toAnyAddress(Broker broker, String clientId, boolean isOldVersion) {
        for (Iterator<InetSocketAddress> addresses = broker.addresses().iterator(); ; ) {
            try {
                return new Link(broker, addresses.next(), clientId, isOldVersion);
            } catch (Outage unreached) {
                if (!addresses.hasNext()) {
                    throw unreached;
                }
            }
        }
    }

    boolean hadSession() {
        return answer.join().isSessionPresent();
    }

    /** Gives the QoS that is granted, or a code of refusal. If the connection ends first, it gives nothing. */
    CompletableFuture<Integer> subscribe(String topic, boolean needsRetained) {
        return subscribe(topic, MqttQoS.AT_LEAST_ONCE, needsRetained);
    }

    /** Of what the messages show about the broker. */
    void tell(BrokerWitness listener) {
        witness = listener;
    }

    /** In MQTT 3.1.1 the version takes a packet id, which shows {@link Subscriptions} whether the session is the same. */
    CompletableFuture<Integer> askAboutBroker() {
        var unused =
                subscribe(BrokerWitness.VERSION, isOldVersion ? MqttQoS.AT_LEAST_ONCE : MqttQoS.AT_MOST_ONCE, true);
        return subscribe(BrokerWitness.UPTIME, MqttQoS.AT_MOST_ONCE, true);
    }

    /** The broker queues its retained version as it grants the subscription, so that may end at once. */
    CompletableFuture<Integer> askForId() {
        CompletableFuture<Integer> grant = subscribe(BrokerWitness.VERSION, true);
        var unused = unsubscribe(BrokerWitness.VERSION);
        return grant;
    }

    void stopAskingAboutBroker() {
        List.of(BrokerWitness.VERSION, BrokerWitness.UPTIME).forEach(this::unsubscribe);
    }

    private CompletableFuture<Integer> subscribe(String topic, MqttQoS qos, boolean needsRetained) {
        int packetId = nextPacketId();
        CompletableFuture<Integer> grant = new CompletableFuture<>();
        granted.put(packetId, grant);
        MqttSubscriptionOption option = isOldVersion
                ? MqttSubscriptionOption.onlyFromQos(qos)
                : new MqttSubscriptionOption(
                        qos,
                        false,
                        false,
                        needsRetained
                                ? MqttSubscriptionOption.RetainedHandlingPolicy.SEND_AT_SUBSCRIBE
                                : MqttSubscriptionOption.RetainedHandlingPolicy.SEND_AT_SUBSCRIBE_IF_NOT_YET_EXISTS);
        channel.writeAndFlush(MqttMessageBuilders.subscribe()
                .messageId(packetId)
                .addSubscription(topic, option)
                .build());
        // Until this is answered, retained messages may be on their way.
        channel.eventLoop().submit(() -> sendPing(0)).syncUninterruptibly();
        return grant;
    }

    /** Gives whether the broker says that there was such a subscription. */
    CompletableFuture<Boolean> unsubscribe(String topic) {
        CompletableFuture<Boolean> unsubscribed = new CompletableFuture<>();
        ended.put(nextPacketId(), unsubscribed);
        channel.writeAndFlush(MqttMessageBuilders.unsubscribe()
                .messageId(lastPacketId)
                .addTopicFilter(topic)
                .build());
        return unsubscribed;
    }

    private int nextPacketId() {
        lastPacketId = lastPacketId % Message.MOST_ID + 1;
        return lastPacketId;
    }

    @Override
    public Taken take(long waitMs) {
        return inbox.take(waitMs);
    }

    /** From now on it keeps {@link #takenThroughNanos} fresh, also while no message comes. */
    void keepProbing() {
        Runnable probe = () -> {
            if (inbox.takesProbe()) {
                channel.writeAndFlush(MqttMessage.PINGREQ);
            }
        };
        thread.scheduleWithFixedDelay(probe, 0, PROBE_MS, TimeUnit.MILLISECONDS);
    }

    /** See {@link Drains#takenThroughNanos}. */
    OptionalLong takenThroughNanos() {
        return inbox.takenThroughNanos();
    }

    /** In one write, since the encoder would make a buffer of each. */
    @Override
    public long acknowledge(long[] fingerprints) {
        ByteBuf all = channel.alloc().buffer(Integer.BYTES * fingerprints.length);
        Arrays.stream(fingerprints)
                .forEach(each -> all.writeShort(PUBACK_HEADER).writeShort(Message.idIn(each)));
        return channel.eventLoop()
                .submit(() -> {
                    channel.write(all);
                    return sendPing(fingerprints.length);
                })
                .syncUninterruptibly()
                .getNow();
    }

    @Override
    public boolean awaitAnswer(long ping) {
        return inbox.awaitAnswer(ping);
    }

    @Override
    public void finish() {
        disconnect().awaitUninterruptibly();
    }

    @Override
    public void close() {
        disconnect().awaitUninterruptibly(3, TimeUnit.SECONDS);
        thread.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    /** A part of a long packet is a sign of life too. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        silentPings = 0;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, MqttMessage packet) {
        if (packet.decoderResult().isFailure()) {
            exceptionCaught(context, packet.decoderResult().cause());
        } else if (packet instanceof MqttPublishMessage && packet.fixedHeader().qosLevel() == MqttQoS.EXACTLY_ONCE) {
            end(new ConnectorFailure(
                    "another program has subscribed this session at QoS 2; give a --client-id that nothing else uses"));
        } else if (packet instanceof MqttPublishMessage message) {
            onPublish(message);
        } else if (packet instanceof MqttConnAckMessage connected) {
            answer.complete(connected.variableHeader());
        } else if (packet instanceof MqttSubAckMessage subscribed) {
            Optional.ofNullable(granted.remove(subscribed.variableHeader().messageId()))
                    .ifPresent(grant ->
                            grant.complete(subscribed.payload().reasonCodes().get(0)));
        } else if (packet instanceof MqttUnsubAckMessage answered) {
            Optional.ofNullable(ended.remove(answered.variableHeader().messageId()))
                    .ifPresent(end -> end.complete(
                            answered.payload().unsubscribeReasonCodes().equals(List.of((short) 0))));
        } else if (packet.fixedHeader().messageType() == MqttMessageType.PINGRESP) {
            inbox.onAnswer();
        }
    }

    private void onPublish(MqttPublishMessage packet) {
        Message message = new Message(
                packet.variableHeader().topicName(),
                ByteBufUtil.getBytes(packet.payload()),
                packet.variableHeader().packetId(),
                packet.fixedHeader().isDup(),
                packet.fixedHeader().isRetain());
        BrokerWitness listener = witness;
        if (listener != null && BrokerWitness.isAnswer(message)) {
            listener.onAnswer(message);
        } else if (listener != null
                && packet.variableHeader().properties().getProperty(MqttProperties.PUBLICATION_EXPIRY_INTERVAL)
                        instanceof MqttProperties.IntegerProperty secondsLeft
                && Integer.compareUnsigned(secondsLeft.value(), 1) <= 0) {
            listener.onNearlyExpired();
        }
        inbox.add(message);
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
            sendPing(0);
        }
    }

    /** Only on the channel's thread, so that pings leave in the order of their numbers. */
    private long sendPing(int acknowledges) {
        channel.writeAndFlush(MqttMessage.PINGREQ);
        return inbox.onPing(acknowledges);
    }

    /** The broker closes the connection, once it has read the acknowledgments. */
    private ChannelFuture disconnect() {
        inbox.end(new Outage("the connection was closed"));
        channel.writeAndFlush(MqttMessage.DISCONNECT);
        return channel.closeFuture();
    }

    private void setReading(boolean reads) {
        channel.config().setAutoRead(reads);
    }

    private void end(MillraceException cause) {
        inbox.end(cause);
        answer.completeExceptionally(cause);
        channel.close();
    }
}
