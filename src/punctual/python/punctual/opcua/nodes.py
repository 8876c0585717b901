"""The plant's part of the address space: folders by area and loop, and a variable for each value of a flow.

Nodes are put into asyncua's tables directly, since its own service compares each new node with all its siblings.
None is ever deleted, so that a monitored item outlives a change of the lists.
"""
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any
from urllib.parse import unquote

from asyncua import ua
from asyncua.server.address_space import AddressSpace, AttributeValue, NodeData

from ..records import Flow, Variable
from .tags import OVERFLOW, TYPES, Sample, Tag

NAMESPACE = "urn:punctual:flows"
Ids, Attributes = ua.ObjectIds, ua.AttributeIds
READ, WRITE, HISTORY = 1, 2, 4  # The bits of an AccessLevel.
Subject = str | tuple[str, ...]  # A flow's name, or a folder's path.


def escaped(name: str) -> str:
    """Node ids divide their parts by / and #."""
    return name.replace("%", "%25").replace("/", "%2F").replace("#", "%23")


def folders_of(flow: Flow, has_areas: bool) -> tuple[str, ...]:
    return tuple(filter(None, (flow.name.partition(":")[0] if has_areas else "", flow.loop)))


class Nodes:
    def __init__(self, space: AddressSpace, namespace: int, has_areas: bool) -> None:
        self.tags: dict[str, Tag] = {}
        self.variables: dict[ua.NodeId, tuple[Tag, Variable]] = {}
        self._space = space
        self._namespace = namespace
        self._has_areas = has_areas
        # Of each flow: its values' attributes, which have the monitored items, and the code that those last got.
        self._values: dict[str, list[tuple[AttributeValue, Variable]]] = {}
        self._published: dict[str, int] = {}
        self._parents: dict[ua.NodeId, ua.NodeId] = {}
        self._root = self._put("#", ua.NodeId(Ids.ObjectsFolder), Ids.Organizes, "Plant", Ids.FolderType)

    def subject_of(self, node: ua.NodeId) -> Subject:
        """What the node tells of. That is empty for the top folder, and for the standard's own nodes."""
        if node.NamespaceIndex != self._namespace or not isinstance(node.Identifier, str):
            return ""
        if node.Identifier.startswith("#"):
            return tuple(map(unquote, node.Identifier.split("/")[1:]))
        return unquote(node.Identifier.partition("#")[0].partition("/")[0])

    async def follow(self, flows: list[Flow]) -> None:
        """Brings the nodes up to date with the plant's lists."""
        listed = {flow.name: flow for flow in flows}
        before = dict(self.tags)
        for name, tag in before.items():
            if listed.get(name) != tag.flow:
                await self._withdraw(tag, listed.get(name))
        for name, flow in listed.items():
            if name not in self._values:
                tag = self.tags.setdefault(name, Tag(flow))
                # A flow's status is told only when it changes, and a change of its values is none.
                tag.status = before.get(name, tag).status
                self._offer(tag)
                await self.publish(tag)
                await self.publish_properties(tag)

    async def publish(self, tag: Tag, has_skipped: bool = False) -> None:
        """Tells the monitored items of the tag's sample."""
        self._published[tag.flow.name] = tag.code()
        for attribute, variable in self._values[tag.flow.name]:
            if attribute.datachange_callbacks:
                value = tag.read(variable)
                if has_skipped:
                    value.StatusCode = ua.StatusCode(value.StatusCode.value | OVERFLOW)
                await _notify(attribute, value)

    async def publish_properties(self, tag: Tag) -> None:
        for identifier, _ in self._identifiers(tag.flow):
            for reference in self._space[self._id(identifier)].references:
                if reference.ReferenceTypeId.Identifier == Ids.HasProperty:
                    attribute = self._space[reference.NodeId].attributes[Attributes.Value]
                    if attribute.datachange_callbacks:
                        await _notify(attribute, attribute.value_callback(None, None))

    async def publish_codes(self) -> None:
        """For the values whose status has changed without a new sample."""
        for name, tag in self.tags.items():
            if tag.code() != self._published[name]:
                await self.publish(tag)

    async def _withdraw(self, tag: Tag, successor: Flow | None) -> None:
        name = tag.flow.name
        if successor is None or successor.variables != tag.flow.variables:
            tag.sample = Sample({}, None, "removed")
            await self.publish(tag)
            for attribute, variable in self._values[name]:
                attribute.value_callback, attribute.value = None, tag.read(variable)
            del self.tags[name]
        else:
            tag.flow = successor
        del self._values[name]
        for identifier, _ in self._identifiers(tag.flow):
            del self.variables[self._id(identifier)]
            self._unlink(self._id(identifier))

    def _identifiers(self, flow: Flow) -> Iterator[tuple[str, Variable]]:
        for place, variable in enumerate(flow.variables):
            yield escaped(flow.name) + (f"/{escaped(variable.name)}" if place else ""), variable

    def _offer(self, tag: Tag) -> None:
        flow = tag.flow
        bare = flow.name.partition(":")[2] if self._has_areas else flow.name
        parent, path = self._root, "#"
        for folder in folders_of(flow, self._has_areas):
            path += f"/{escaped(folder)}"
            parent = self._put(path, parent, Ids.Organizes, folder, Ids.FolderType)
        self._values[flow.name] = []
        for place, (identifier, variable) in enumerate(self._identifiers(flow)):
            has_range = place == 0 and flow.min is not None and flow.max is not None
            analog = Ids.AnalogItemType if has_range else Ids.BaseAnalogType
            kind = Ids.DataItemType if variable.type == "bool" else analog
            node = self._put(identifier, parent, Ids.Organizes, f"{bare}/{variable.name}" if place else bare, kind)
            self._make_variable(node, TYPES[variable.type].value, partial(tag.read, variable), flow.description,
                                READ | HISTORY | (WRITE if flow.is_valve else 0))
            self.variables[node] = tag, variable
            self._values[flow.name].append((self._space[node].attributes[Attributes.Value], variable))
            if variable.units:
                units = ua.EUInformation("", -1, ua.LocalizedText(variable.units), ua.LocalizedText(variable.units))
                self._put_property(node, "EngineeringUnits", Ids.EUInformation, partial(ua.Variant, units), 0)
            if has_range:
                self._put_property(node, "EURange", Ids.Range, partial(ua.Variant, ua.Range(flow.min, flow.max)), 0)
        self._offer_promise(tag, self._id(escaped(flow.name)))

    def _offer_promise(self, tag: Tag, node: ua.NodeId) -> None:
        def text(field: str, default: str) -> ua.Variant:
            return ua.Variant(getattr(tag.status, field, default), ua.VariantType.String)

        self._put_property(node, "State", Ids.String, partial(text, "state", "pending"))
        self._put_property(node, "Reason", Ids.String, partial(text, "reason", ""))
        flow = tag.flow
        for name, number in ("Deadline", 1000 * flow.deadline), ("Period", 1000 * flow.period), ("Q", flow.q):
            self._put_property(node, name, Ids.Double if name == "Q" else Ids.Duration,
                               partial(ua.Variant, number, ua.VariantType.Double))

    def _put_property(self, owner: ua.NodeId, name: str, data_type: int, read: Callable[[], ua.Variant],
                      namespace: int | None = None) -> None:
        node = self._put(f"{owner.Identifier}#{name}", owner, Ids.HasProperty, name, Ids.PropertyType, namespace)
        self._make_variable(node, data_type, lambda: ua.DataValue(read()), "", READ)

    def _make_variable(self, node: ua.NodeId, data_type: int, read: Callable[[], ua.DataValue], description: str,
                       access: int) -> None:
        self._set(node, {
            Attributes.Description: ua.LocalizedText(description), Attributes.DataType: ua.NodeId(data_type),
            Attributes.ValueRank: ua.Variant(-1, ua.VariantType.Int32), Attributes.Historizing: bool(access & HISTORY),
            Attributes.AccessLevel: ua.Variant(access, ua.VariantType.Byte),
            Attributes.UserAccessLevel: ua.Variant(access, ua.VariantType.Byte),
        })
        value = self._space[node].attributes.setdefault(Attributes.Value, AttributeValue(None))
        value.value_callback = lambda _node, _attribute: read()

    def _put(self, identifier: str, parent: ua.NodeId, relation: int, name: str, kind: int,
             namespace: int | None = None) -> ua.NodeId:
        """Makes the node if it is new, and hangs it below its parent if it is not there."""
        node = self._id(identifier)
        if node in self._parents:
            return node
        if node not in self._space:
            self._space[node] = NodeData(node)
        node_class = ua.NodeClass.Object if kind == Ids.FolderType else ua.NodeClass.Variable
        self._set(node, {
            Attributes.NodeId: node, Attributes.NodeClass: ua.Variant(node_class, ua.VariantType.Int32),
            Attributes.BrowseName: ua.QualifiedName(name, self._namespace if namespace is None else namespace),
            Attributes.DisplayName: ua.LocalizedText(name),
        })
        if kind == Ids.FolderType:
            self._set(node, {Attributes.EventNotifier: ua.Variant(0, ua.VariantType.Byte)})
        self._space[node].references = [self._reference(Ids.HasTypeDefinition, True, ua.NodeId(kind)),
                                        self._reference(relation, False, parent)]
        self._space[parent].references.append(self._reference(relation, True, node, ua.NodeId(kind)))
        self._parents[node] = parent
        return node

    def _unlink(self, node: ua.NodeId) -> None:
        """Takes the node and its properties out of the tree, and any folder that this leaves empty."""
        for reference in self._space[node].references:
            if reference.IsForward:
                self._parents.pop(reference.NodeId, None)
        parent = self._parents.pop(node)
        siblings = self._space[parent].references
        siblings[:] = [reference for reference in siblings if reference.NodeId.Identifier != node.Identifier]
        if parent != self._root and not any(each.IsForward and each.NodeId in self._parents for each in siblings):
            self._unlink(parent)

    def _reference(self, relation: int, is_forward: bool, target: ua.NodeId,
                   kind: ua.NodeId | None = None) -> ua.ReferenceDescription:
        attributes = self._space[target].attributes
        copied = Attributes.BrowseName, Attributes.DisplayName, Attributes.NodeClass
        browse_name, display_name, node_class = (attributes[each].value.Value.Value for each in copied)
        return ua.ReferenceDescription(ua.NodeId(relation), is_forward, target, browse_name, display_name, node_class,
                                       kind or ua.NodeId())

    def _set(self, node: ua.NodeId, attributes: dict[int, Any]) -> None:
        for attribute, value in attributes.items():
            self._space[node].attributes.setdefault(attribute, AttributeValue(None)).value = ua.DataValue(value)

    def _id(self, identifier: str) -> ua.NodeId:
        return ua.NodeId(identifier, self._namespace)


async def _notify(attribute: AttributeValue, value: ua.DataValue) -> None:
    for handle, callback in list(attribute.datachange_callbacks.items()):
        await callback(handle, value)
